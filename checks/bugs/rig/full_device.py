"""Ana's app on a full device, where another program takes some of what it borrows from its reserve."""

import atexit
import os
import subprocess
import sys
import time

from rig import (
    BASE,
    CHILDREN,
    TMP,
    app,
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
ANA = "device/ana"


def start_on_device():
    region(gateway("quay", 0))
    os.mkdir("device")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "none", "device"], check=True)
    atexit.register(subprocess.run, ["umount", "-l", TMP + "/device"])
    ana, ben = resident(ANA, "quay"), resident("ben", "quay")
    app(ANA, "add", ben), app("ben", "add", ana, "--name", "ana")
    node("quay"), page("ben", 1), spawn("ana", "app", "--folder", ANA, "--port", BASE + 15)
    assert until(lambda: "http" in open("ana.log").read(), 10) and send(ANA, "ben", "hello")


def fill():
    return subprocess.run("cat /dev/zero >> device/videos", shell=True, stderr=subprocess.DEVNULL)


def reserve():
    return os.path.getsize(ANA + "/app.reserve")


def fill_and_drain_reserve(left):
    """In a control, no other program writes, and the reserve stays whole."""
    fill()
    if not os.environ.get("CONTROL"):
        CHILDREN.append(writer := subprocess.Popen([sys.executable, "-c", WRITER]))
        end = time.monotonic() + 100
        while time.monotonic() < end and not (reserve() <= left and (time.sleep(0.5) or reserve() <= left)):
            if lines(ANA, "status")[0]["room"] == "only_emergencies":
                send("ben", "ana", "Are you safe?", "delivered", 3, "--emergency")
            else:
                send("ben", "ana", "News", "saved")
        writer.kill(), writer.wait()
        fill()
