"""Ana's walk-up page is open while its gateway is off. Her phone fills up, but for 100 kB, and she calls for help. The gateway then comes back.
Right: the desk gets the call. Needs unshare. (CONTROL: the storage is not filled.)"""

import time

import isolated  # noqa: F401
from apps import lines
from nodes import node
from phones import call_for_help, fill_disk, walk_up
from rig import CONTROL, finish, kill, until

quay, phone = walk_up()
kill(quay)
assert until(lambda: "No gateway" in phone.words(), 60), phone.words()
if not CONTROL:
    fill_disk(100_000)
call_for_help(phone, "The roof is off")
time.sleep(25)
said = phone.words()
node("quay")
has_come = bool(until(lambda: lines("maria", "calls"), 45))
finish(
    has_come,
    "the desk has the call",
    f"it has it: {has_come}; the phone said {said!r}, and now {phone.words()!r}",
)
