"""A walk-up phone's storage really fills up, but for 100 kB, as videos fill it, and not only its site's quota. Ana then calls for help, and reloads the
page and tries again if that fails. Right: the desk has the call. Needs unshare. (CONTROL: the storage is not filled.)"""

import time

import isolated  # noqa: F401
from apps import lines
from phones import fill_disk, walk_up
from rig import CONTROL, finish, until

quay, phone = walk_up()
if not CONTROL:
    fill_disk(100_000)

said = []
for _ in range(2):
    phone.js("document.getElementById('emergency').click()")
    if until(lambda: phone.js("Boolean(document.querySelector('dialog textarea'))"), 15):
        phone.fill_in("dialog textarea", "The roof is off")
    if until(lambda: lines("maria", "calls"), 25):
        break
    said.append(phone.words()[:90])
    phone.call("Page.reload")
    time.sleep(10)
finish(lines("maria", "calls"), "the desk has the call", f"it has none, and the phone says {said}")
