"""A walk-up phone's storage really fills up, but for 100 kB, as videos fill it, and not only its site's quota. Ana then calls for help, and reloads the
page and tries again if that fails. Right: the desk has the call. Needs unshare. (CONTROL: the storage is not filled.)"""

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
if not os.environ.get("CONTROL"):
    subprocess.run("cat /dev/zero > device/videos", shell=True, stderr=subprocess.DEVNULL)
    os.truncate("device/videos", os.path.getsize("device/videos") - 100_000)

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
