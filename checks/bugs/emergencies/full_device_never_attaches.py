"""Ana's text to Cai has no receipt yet, and she closes her app for over a minute. Her device fills, and only three tenths of the app's reserve are left.
When she opens it again, it must reach its gateway, and show Ben's emergency. Needs unshare and ip. (CONTROL: she has sent no text.)"""

import atexit
import os
import subprocess
import time

import isolated  # noqa: F401
from rig import BASE, TMP, app, finish, gateway, lines, node, page, region, resident, send, spawn

region(gateway("quay", 0))
os.mkdir("device")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "none", "device"], check=True)
atexit.register(subprocess.run, ["umount", "-l", TMP + "/device"])
ANA = "device/ana"
ana, ben, cai = resident(ANA, "quay"), resident("ben", "quay"), resident("cai", "quay")
app(ANA, "add", ben), app(ANA, "add", cai), app("ben", "add", ana, "--name", "ana")
node("quay"), page("ben", 1)
assert send(ANA, "ben", "hello")
if not os.environ.get("CONTROL"):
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
