"""Ana has called for help from a walk-up phone, whose storage then really fills up, but for 100 kB. She writes more under her call, and tries twice
more. Right: the desk has those words. Needs unshare. (CONTROL: the storage is not filled.)"""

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
node("quay")
assert until(lambda: node_status(0), 30)
page("maria", 0)
os.mkdir("device")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "none", "device"], check=True)
atexit.register(subprocess.run, ["umount", "-l", TMP + "/device"])
phone = Browser("device/phone", f"http://127.0.0.1:{BASE + 1}/")
phone.fill_in("form input", "Ana")
assert until(lambda: "Ana · at quay" in phone.words(), 60), phone.words()
time.sleep(8)
phone.js("document.getElementById('emergency').click()")
phone.fill_in("dialog textarea", "The roof is off")
assert until(lambda: "Shown at a desk" in phone.words(), 60), phone.words()
time.sleep(5)
if not os.environ.get("CONTROL"):
    subprocess.run("cat /dev/zero > device/videos", shell=True, stderr=subprocess.DEVNULL)
    os.truncate("device/videos", os.path.getsize("device/videos") - 100_000)

for _ in range(3):
    phone.js("document.getElementById('draft').value = ''")
    phone.fill_in("#draft", "We are in the attic")
    if has_come := until(lambda: "attic" in str(lines("maria", "calls")), 20):
        break
finish(
    has_come, "the desk has the words", f"it has them: {has_come}; the phone says {phone.words()[-260:]!r}"
)
