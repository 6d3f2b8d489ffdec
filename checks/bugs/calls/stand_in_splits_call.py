"""A walk-up phone's storage is full, so Ana calls from its temporary identity, with her name. Maria takes the call and asks where she is, and Ana
answers under her call. Right: the answer is added to that call, in Maria's row. Needs unshare. (CONTROL: the storage is not filled.)"""

import time

import isolated  # noqa: F401
from apps import app, lines, send
from phones import call_for_help, fill_disk, walk_up
from rig import CONTROL, finish, until

quay, phone = walk_up()
if not CONTROL:
    fill_disk(20_000)

call_for_help(phone, "The roof is off")
assert until(lambda: lines("maria", "calls"), 60), phone.words()
assert CONTROL or "temporary identity" in phone.words(), phone.words()
[first] = lines("maria", "calls")
assert first["call"]["name"] == "Ana", first
app("maria", "mark", "taken", first["id"])
assert send("maria", first["contact"], "Where are you?")
assert until(lambda: "Where are you?" in phone.words(), 30), phone.words()
phone.fill_in("#draft", "12 Mill Lane")
assert until(lambda: len(lines("maria", "calls")) == 2, 60), phone.words()
time.sleep(3)
rows = [
    (it["contact"][:12], it["call"]["name"], it["call"]["stage"], it["text"])
    for it in lines("maria", "calls")
]
finish(
    rows[0][0] == rows[1][0],
    "one row has the call and its address",
    f"the desk has {rows}; the phone says {phone.words()[-300:]!r}",
)
