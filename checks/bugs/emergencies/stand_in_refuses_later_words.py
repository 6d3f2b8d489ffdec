"""Ana has called for help from a walk-up phone, whose storage then really fills up, but for 100 kB. She writes more under her call, and tries twice
more. Right: the desk has those words. Needs unshare. (CONTROL: the storage is not filled.)"""

import time

import isolated  # noqa: F401
from apps import lines
from phones import call_for_help, fill_disk, walk_up
from rig import CONTROL, finish, until

quay, phone = walk_up()
call_for_help(phone, "The roof is off")
assert until(lambda: "Shown at a desk" in phone.words(), 60), phone.words()
time.sleep(5)
if not CONTROL:
    fill_disk(100_000)

for _ in range(3):
    phone.js("document.getElementById('draft').value = ''")
    phone.fill_in("#draft", "We are in the attic")
    if has_come := until(lambda: "attic" in str(lines("maria", "calls")), 20):
        break
finish(
    has_come, "the desk has the words", f"it has them: {has_come}; the phone says {phone.words()[-260:]!r}"
)
