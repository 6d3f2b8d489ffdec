"""A walk-up phone's storage is full, so Ana calls from its temporary identity, and is told to keep the page open for the answer. She does, but opens the gateway's
address in a second tab too, as scanning the poster again does. Maria takes the call and replies. Right: one of the tabs shows the reply. Needs unshare.
(CONTROL: the storage is not filled.)"""

import time

import isolated  # noqa: F401
from apps import app, lines, send
from phones import call_for_help, fill_disk, walk_up
from rig import BASE, CONTROL, finish, until


def words(tab):
    phone.session = tab
    return phone.words()


quay, phone = walk_up()
if not CONTROL:
    fill_disk(20_000)
call_for_help(phone, "The roof is off")
assert until(lambda: "Shown at a desk" in phone.words(), 60), phone.words()
assert CONTROL or "temporary identity" in phone.words(), phone.words()
first, phone.session = phone.session, {}
target = phone.call("Target.createTarget", url=f"http://127.0.0.1:{BASE + 1}/")["targetId"]
second = {"sessionId": phone.call("Target.attachToTarget", targetId=target, flatten=True)["sessionId"]}
assert until(lambda: " · at quay" in words(second), 60), words(second)
call = lines("maria", "calls")[0]
app("maria", "mark", "taken", call["id"])
assert send("maria", call["contact"], "Where are you?", "saved")
time.sleep(3)
finish(
    until(lambda: "Where are you?" in words(first) + words(second), 30),
    "a tab shows the reply",
    f"the first says {words(first)[:700]!r}, and the second {words(second)[:500]!r}",
)
