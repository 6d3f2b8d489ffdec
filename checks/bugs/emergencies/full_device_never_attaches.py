"""Ana's text to Cai has no receipt yet, and she closes her app for over a minute. Her device fills, and only three tenths of the app's reserve are left.
When she opens it again, it must reach its gateway, and show Ben's emergency. Needs unshare and ip. (CONTROL: she has sent no text.)"""

import os
import subprocess
import time

import isolated  # noqa: F401
from apps import app, lines, page, resident, send
from full_device import mount_device
from nodes import node
from regions import gateway, region
from rig import BASE, CONTROL, finish, spawn

region(gateway("quay", 0))
mount_device("64m")
ANA = "device/ana"
ana, ben, cai = resident(ANA, "quay"), resident("ben", "quay"), resident("cai", "quay")
app(ANA, "add", ben), app(ANA, "add", cai), app("ben", "add", ana, "--name", "ana")
node("quay"), page("ben", 1)
assert send(ANA, "ben", "hello")
if not CONTROL:
    assert send(ANA, "cai", "Where are you?", "saved")
time.sleep(65)
os.truncate(ANA + "/app.reserve", os.path.getsize(ANA + "/app.reserve") * 3 // 10)
subprocess.run("cat /dev/zero >> device/videos", shell=True, stderr=subprocess.DEVNULL)
spawn("ana", "app", "--folder", ANA, "--port", BASE + 15)
finish(
    send("ben", "ana", "Are you safe?", "delivered", 60, "--emergency"),
    "her app attaches, and takes the emergency",
    f"it says {lines(ANA, 'status')[0]['network']['text']!r}",
)
