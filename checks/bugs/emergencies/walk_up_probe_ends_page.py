"""A walk-up phone has 12 MB of its storage free, and Ben sends it a photo of 5 MB. He goes on to send texts for up to two minutes, and Ana then calls for help.
Right: the desk has the call. Needs unshare. (CONTROL: no photo is sent.)"""

import json
import os
import subprocess
import time

import isolated  # noqa: F401
from apps import app, lines, page, resident
from browser import Browser
from desks import appoint_desks
from full_device import mount_device
from nodes import start_node
from phones import call_for_help
from regions import gateway, region
from rig import BASE, CONTROL, finish, until

region(gateway("quay", 0))
appoint_desks({"maria": "quay"})
start_node("quay", 0, within_s=30)
page("maria", 0)
mount_device("300m")
phone = Browser("device/phone", f"http://127.0.0.1:{BASE + 1}/")
phone.fill_in("form input", "Ana")
assert until(lambda: "Ana · at quay" in phone.words(), 60), phone.words()
ben = resident("ben", "quay")
page("ben", 1)
status = phone.js("import('./main.js').then(it => JSON.stringify(it.status()))")
app("ben", "add", json.loads(status)["me"]["card"], "--name", "Ana")
phone.js(f"import('./main.js').then(it => it.ask('agree', {{ contact: {json.dumps(ben)} }}))")
app("ben", "agree", "Ana")
assert until(lambda: app("ben", "send", "--to", "Ana", "Hello", must=False).returncode == 0, 30)
time.sleep(5)
subprocess.run("cat /dev/zero > device/videos", shell=True, stderr=subprocess.DEVNULL)
os.truncate("device/videos", os.path.getsize("device/videos") - (12 << 20))
if not CONTROL:
    open("photo.jpg", "wb").write(os.urandom(5_000_000))
    app("ben", "send", "--to", "Ana", "--file", "photo.jpg")
start = time.monotonic()
while time.monotonic() < start + 110 and "erased" not in phone.words():
    app("ben", "send", "--to", "Ana", "Are you there?")
    time.sleep(0.4)
waited = time.monotonic() - start
call_for_help(phone, "The roof is off")
room = os.statvfs("device")
finish(
    until(lambda: lines("maria", "calls"), 20),
    "the desk has the call",
    f"after {waited:.0f} s, with {room.f_bavail * room.f_frsize >> 20} MB free, the phone says {phone.words()[:90]!r}",
)
