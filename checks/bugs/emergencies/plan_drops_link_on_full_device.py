"""Ana's device is full, and another program has got some of what her app borrowed, so that a third of the reserve is left. The operator then
publishes a larger plan. Her app must not then say that no gateway is in reach. Needs unshare and ip. (CONTROL: no other program writes.)"""

import atexit
import os
import subprocess
import sys
import time

import isolated  # noqa: F401
from rig import (
    BASE,
    CHILDREN,
    TMP,
    app,
    finish,
    gateway,
    harbor,
    lines,
    node,
    page,
    region,
    resident,
    send,
    spawn,
    until,
)

WRITER = """import os, time
file = os.open("device/download", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
while True:
    try:
        os.write(file, bytes(1 << 16))
    except OSError:
        time.sleep(0.001)
"""
region(gateway("quay", 0))
os.mkdir("device")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "none", "device"], check=True)
atexit.register(subprocess.run, ["umount", "-l", TMP + "/device"])
ANA = "device/ana"
ana, ben = resident(ANA, "quay"), resident("ben", "quay")
app(ANA, "add", ben), app("ben", "add", ana, "--name", "ana")
node("quay"), page("ben", 1), spawn("ana", "app", "--folder", ANA, "--port", BASE + 15)
assert until(lambda: "http" in open("ana.log").read(), 10) and send(ANA, "ben", "hello")


def fill():
    return subprocess.run("cat /dev/zero >> device/videos", shell=True, stderr=subprocess.DEVNULL)


def reserve():
    return os.path.getsize(ANA + "/app.reserve")


fill()
if not os.environ.get("CONTROL"):
    CHILDREN.append(writer := subprocess.Popen([sys.executable, "-c", WRITER]))
    end = time.monotonic() + 100
    while time.monotonic() < end and not (reserve() <= 1400000 and (time.sleep(0.5) or reserve() <= 1400000)):
        if lines(ANA, "status")[0]["room"] == "only_emergencies":
            send("ben", "ana", "Are you safe?", "delivered", 3, "--emergency")
        else:
            send("ben", "ana", "News", "saved")
    writer.kill(), writer.wait()
    fill()


def attached():
    return sum(bool(time.sleep(0.5) or lines(ANA, "status")[0]["gateway"]) for _ in range(20))


assert attached() > 10
for name in (f"alerter{i}" for i in range(30)):
    harbor("region", "alerter", "cove.toml", name, resident(name, "quay"))
    os.remove(name + "/app.reserve")
harbor("region", "sign", "cove.toml", "cove")
app("ben", "--region", "cove/region.plan", "publish")
looks = attached()
finish(
    looks > 10,
    "her app is still connected",
    f"attached in {looks} of 20 looks, with {reserve()} B of the reserve; it says {lines(ANA, 'status')[0]['failure']!r}",
)
