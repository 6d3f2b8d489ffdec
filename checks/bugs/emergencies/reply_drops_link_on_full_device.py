"""Ana's device is full, and another program keeps trying to write, so it gets some of what her app borrows from its reserve as mail comes.
That program ends, with about 1 MB of the reserve left. She sends an emergency, and Ben answers with one. Her app must not then say that no gateway
is in reach. Needs unshare and ip. (CONTROL: no other program writes.)"""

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
    while time.monotonic() < end and not (reserve() <= 1 << 20 and (time.sleep(0.5) or reserve() <= 1 << 20)):
        if lines(ANA, "status")[0]["room"] == "only_emergencies":
            send("ben", "ana", "Are you safe?", "delivered", 3, "--emergency")
        else:
            send("ben", "ana", "News", "saved")
    writer.kill(), writer.wait()
    fill()
is_confirmed = send(ANA, "ben", "The roof is off", "delivered", 30, "--emergency")
is_answered = send("ben", "ana", "We are coming", "delivered", 15, "--emergency")
looks = [time.sleep(0.5) or lines(ANA, "status")[0] for _ in range(30)]
attached = sum(bool(look["gateway"]) for look in looks)
finish(
    is_answered or attached > 20,
    "she gets the answer, or her app is at least still connected",
    f"hers confirmed={is_confirmed}, answer stored={is_answered}; {reserve()} B of the reserve are left; attached in {attached} of 30 looks; the app says {looks[-1]['network']['text']!r}",
)
