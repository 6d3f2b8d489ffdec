"""Ana has never used the app, and her phone's storage is really full, but for 100 kB. She opens a gateway's page, gives her name, and calls for help. She
reloads and tries again if that fails. Right: the desk has the call. Needs unshare. (CONTROL: the storage is not filled.)"""

import time

import isolated  # noqa: F401
from apps import lines, page
from browser import Browser
from desks import appoint_desks
from full_device import mount_device
from nodes import start_node
from phones import fill_disk
from regions import gateway, region
from rig import BASE, CONTROL, finish, until

region(gateway("quay", 0))
appoint_desks({"maria": "quay"})
start_node("quay", 0, within_s=30)
page("maria", 0)
mount_device("300m")
phone = Browser("device/phone", f"http://127.0.0.1:{BASE + 1}/poster")
time.sleep(8)
if not CONTROL:
    fill_disk(100_000)

said = []
for _ in range(2):
    phone.call("Page.navigate", url=f"http://127.0.0.1:{BASE + 1}/")
    time.sleep(15)
    if (
        phone.js("Boolean(document.querySelector('form input')?.offsetParent)")
        and " · at quay" not in phone.words()
    ):
        phone.fill_in("form input", "Ana")
        until(lambda: " · at quay" in phone.words(), 20)
    phone.js("document.getElementById('emergency').click()")
    if until(lambda: phone.js("Boolean(document.querySelector('dialog textarea'))"), 10):
        phone.fill_in("dialog textarea", "The roof is off")
    if until(lambda: lines("maria", "calls"), 20):
        break
    said.append(phone.words()[:170])
finish(
    lines("maria", "calls"),
    "the desk has the call",
    f"it has {len(lines('maria', 'calls'))}, and the phone says {said}",
)
