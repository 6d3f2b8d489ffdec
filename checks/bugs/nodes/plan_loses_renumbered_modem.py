"""The isle's USB modem is `/dev/ttyACM0`. After a brownout Linux calls it `ttyACM1`, and the node follows it there. The operator then publishes a plan
that changes nothing. Right: the isle stays on the air. (CONTROL: no plan is published.)"""

import isolated  # noqa: F401

# isort: split
import os
import shutil
import subprocess
import time
import tty

from apart import keep_apart
from apps import friends, publish, send
from desks import attach
from nodes import node_status, start_first
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish, harbor, until

# A /dev of this script's own, in which it plays udev.
OWN_DEV = """mkdir dev && mount -t tmpfs none dev && mkdir -p dev/pts dev/serial/by-id
for it in null urandom; do touch dev/$it && mount --bind /dev/$it dev/$it; done
mount -t devpts -o newinstance,ptmxmode=666 none dev/pts && ln -s pts/ptmx dev/ptmx && mount --move dev /dev"""
subprocess.run(["sh", "-ec", OWN_DEV], check=True)
LASTING = "/dev/serial/by-id/usb-RAK4631_E66"
air = Air(BASE + 12)


def plug(name: str) -> tuple[int, int]:
    board, port = os.openpty()
    tty.setraw(port), air.plug(board)
    os.symlink(os.ttyname(port), name), os.symlink(name, LASTING)
    return board, port


region(
    gateway("hall", 0) + modem(tcp=f"127.0.0.1:{BASE + 12}"),
    gateway("isle", 1) + modem(device="/dev/ttyACM0"),
    channel("hall", "isle"),
)
friends("hall", "isle")
keep_apart(hall=["ana"], isle=["ben"])
ends = plug("/dev/ttyACM0")
start_first("hall", "isle"), attach("ana", 0), attach("ben", 1)
assert until(lambda: node_status(1)["modems"][0]["attached"], 20)
os.unlink(LASTING), os.unlink("/dev/ttyACM0"), air.modems.remove(ends[0]), time.sleep(0.2)
os.close(ends[0]), os.close(ends[1]), time.sleep(2), plug("/dev/ttyACM1")
assert send("ben", "ana", "All well", "delivered", 60)
if not CONTROL:
    old = node_status(1)["plan_serial"]
    shutil.copytree("cove", "desk", ignore=shutil.ignore_patterns("data", "node.second"))
    harbor("region", "sign", "cove.toml", "desk"), shutil.copy("desk/region.plan", "cove")
    assert publish("ana").returncode == 0 and until(lambda: node_status(1)["plan_serial"] > old, 90)
has_crossed = send("ben", "ana", "The roof is off", "delivered", 45, "--emergency")
finish(
    has_crossed,
    "an emergency leaves the isle",
    f"crossed={has_crossed}; its problems are {[it['cause'] for it in node_status(1)['problems']]}",
)
