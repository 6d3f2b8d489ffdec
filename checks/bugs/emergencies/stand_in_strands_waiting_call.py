"""Ana calls for help from a walk-up phone while its gateway is off, so the call waits on the phone. Its storage then really fills up, but for 20 kB, and the
gateway comes back. Right: the call goes by itself, once, and she sees that it is taken. Needs unshare. (CONTROL: the storage is not filled.)"""

import atexit
import os
import subprocess
import time

import isolated  # noqa: F401
from rig import (
    BASE,
    TMP,
    Browser,
    app,
    finish,
    gateway,
    harbor,
    lines,
    node,
    node_status,
    page,
    region,
    resident,
    until,
)

region(gateway("quay", 0))
harbor("region", "desk", "cove.toml", "maria", resident("maria", "quay"))
time.sleep(1.1)
harbor("region", "sign", "cove.toml", "cove")
app("maria", "--region", "cove/region.plan", "card")
quay = node("quay")
assert until(lambda: node_status(0), 30)
page("maria", 0)
os.mkdir("device")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "none", "device"], check=True)
atexit.register(subprocess.run, ["umount", "-l", TMP + "/device"])
phone = Browser("device/phone", f"http://127.0.0.1:{BASE + 1}/")
phone.fill_in("form input", "Ana")
assert until(lambda: "Ana · at quay" in phone.words(), 60), phone.words()
time.sleep(8)
quay.kill(), quay.wait()
assert until(lambda: "No gateway" in phone.words(), 60), phone.words()
phone.js("document.getElementById('emergency').click()")
phone.fill_in("dialog textarea", "The roof is off")
assert until(lambda: "You: EMERGENCY The roof is off" in phone.words(), 30), phone.words()
time.sleep(5)
if not os.environ.get("CONTROL"):
    subprocess.run("cat /dev/zero > device/videos", shell=True, stderr=subprocess.DEVNULL)
    os.truncate("device/videos", os.path.getsize("device/videos") - 20_000)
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
