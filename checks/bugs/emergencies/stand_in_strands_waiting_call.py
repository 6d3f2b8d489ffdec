"""Ana calls for help from a walk-up phone while its gateway is off, so the call waits on the phone. Its storage then really fills up, but for 20 kB, and the
gateway comes back. Right: the call goes by itself, once, and she sees that it is taken. Needs unshare. (CONTROL: the storage is not filled.)"""

import time

import isolated  # noqa: F401
from apps import app, lines
from nodes import node
from phones import call_for_help, fill_disk, walk_up
from rig import CONTROL, finish, kill, until

quay, phone = walk_up()
kill(quay)
assert until(lambda: "No gateway" in phone.words(), 60), phone.words()
call_for_help(phone, "The roof is off")
assert until(lambda: "You: EMERGENCY The roof is off" in phone.words(), 30), phone.words()
time.sleep(5)
if not CONTROL:
    fill_disk(20_000)
node("quay")
calls = until(lambda: lines("maria", "calls"), 75)
if calls:
    app("maria", "mark", "taken", calls[0]["id"])
is_told = calls and until(lambda: "maria has taken" in phone.words(), 60)
heard = [call["text"] for call in lines("maria", "calls", "--all")]
finish(
    heard == ["The roof is off"] and is_told,
    "the desk has the call once, and she is told who took it",
    f"the desk has {heard}; the phone says {phone.words()[-260:]!r}",
)
