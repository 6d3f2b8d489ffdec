"""A photo of 5 MB waits on Ana's device for a gateway, and the device fills up. The gateway returns, and she sends an emergency.
It must go. Needs unshare and ip. (CONTROL: the photo has 20 KB.)"""

import atexit
import os
import subprocess
import time

import isolated  # noqa: F401
from rig import BASE, TMP, app, finish, gateway, lines, node, page, region, resident, spawn, until

region(gateway("quay", 0))
os.mkdir("device")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "none", "device"], check=True)
atexit.register(subprocess.run, ["umount", "-l", TMP + "/device"])
ana, ben = resident("device/ana", "quay"), resident("ben", "quay")
app("device/ana", "add", ben), app("ben", "add", ana)


def fill():
    return subprocess.run("cat /dev/zero >> device/videos", shell=True, stderr=subprocess.DEVNULL)


open("photo.jpg", "wb").write(os.urandom(20_000 if os.environ.get("CONTROL") else 5_000_000))
spawn("ana", "app", "--folder", "device/ana", "--port", BASE + 15)
assert until(lambda: "http" in open("ana.log").read(), 10)
app("device/ana", "send", "--to", "ben", "--until", "waiting", "--file", "photo.jpg")
fill()
node("quay"), page("ben", 1)
time.sleep(20)
said = app(
    "device/ana", "send", "--to", "ben", "--emergency", "--until", "waiting", "The roof is off", must=False
)
is_shown = until(lambda: any(m["text"] == "The roof is off" for m in lines("ben", "list", ana)), 90)
status = lines("device/ana", "status")[0]
finish(
    is_shown,
    "the emergency is shown within 90 s",
    f"shown={is_shown}; `send` exited {said.returncode} {said.stderr[-80:]}; Ana's lines are {[m['state'] for m in lines('device/ana', 'list', 'ben')]}; "
    f"{os.path.getsize('device/ana/app.reserve')} B of the reserve are left; her app says {status['network']['text']!r}, {status['failure']!r}",
)
