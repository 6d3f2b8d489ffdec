"""Ana has never used the app, and her phone's storage is really full, but for 100 kB. She opens a gateway's page, gives her name, and calls for help. She
reloads and tries again if that fails. Right: the desk has the call. Needs unshare. (CONTROL: the storage is not filled.)"""

import atexit
import os
import subprocess
import time

import isolated  # noqa: F401
from phones import fill_disk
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
phone = Browser("device/phone", f"http://127.0.0.1:{BASE + 1}/poster")
time.sleep(8)
if not os.environ.get("CONTROL"):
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
