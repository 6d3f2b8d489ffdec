"""Ana's device is full, and another program keeps trying to write, so it gets some of what her app borrows from its reserve as mail comes.
That program ends, with about 1.5 MB of the reserve left. She sends an emergency, and Ben gets it. Her app must not then say that no gateway
is in reach and that messages wait on the device. Needs unshare and ip. (CONTROL: no other program writes.)"""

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
    while time.monotonic() < end and not (reserve() <= 3 << 19 and (time.sleep(0.5) or reserve() <= 3 << 19)):
        if lines(ANA, "status")[0]["room"] == "only_emergencies":
            send("ben", "ana", "Are you safe?", "delivered", 3, "--emergency")
        else:
            send("ben", "ana", "News", "saved")
    writer.kill(), writer.wait()
    fill()
is_confirmed = send(ANA, "ben", "The roof is off", "delivered", 30, "--emergency")
is_shown = any(line["text"] == "The roof is off" for line in lines("ben", "list", "ana"))
status = lines(ANA, "status")[0]
finish(
    is_shown and (is_confirmed or status["gateway"]),
    "the emergency is shown, and it is confirmed or the app is at least still connected",
    f"shown={is_shown}, confirmed={is_confirmed}; {reserve()} B of the reserve are left; the app says {status['network']['text']!r}",
)
