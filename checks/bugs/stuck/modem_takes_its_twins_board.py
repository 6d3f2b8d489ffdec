"""A relay has two USB modems of one make, whose serial chips have the same serial number, as CP2102s ("0001") and CH340s do. So /dev/serial/by-id has one
name, for whichever was plugged in last, and the operator names them by their sockets, under by-path. Their hub browns out a few times.
Right: both modems work again each time. (CONTROL: the chips have different serial numbers.)"""

import isolated  # noqa: F401

# isort: split
import contextlib
import os
import subprocess
import time
import tty

from apart import keep_apart
from apps import friends, send
from desks import attach
from nodes import node_status, start_first
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish

# A /dev of this script's own, in which it plays udev.
OWN_DEV = """mkdir dev && mount -t tmpfs none dev && mkdir -p dev/pts dev/serial/by-id dev/serial/by-path
for it in null urandom; do touch dev/$it && mount --bind /dev/$it dev/$it; done
mount -t devpts -o newinstance,ptmxmode=666 none dev/pts && ln -s pts/ptmx dev/ptmx && mount --move dev /dev"""
subprocess.run(["sh", "-ec", OWN_DEV], check=True)
airs, boards = {"bay": Air(BASE + 12), "ridge": Air(BASE + 13)}, {}


def names(name):
    return f"/dev/serial/by-path/{name}", f"/dev/serial/by-id/usb-CP2102_{name if CONTROL else '0001'}"


def forget(name):
    for path in names(name):
        with contextlib.suppress(FileNotFoundError):
            os.unlink(path)


def plug(name):
    board, port = boards[name] = os.openpty()
    tty.setraw(port)
    airs[name].plug(board)
    forget(name)
    for path in names(name):
        os.symlink(os.ttyname(port), path)


def unplug(name):
    forget(name)
    airs[name].modems.remove(boards[name][0])
    time.sleep(0.15)
    for fd in boards[name]:
        os.close(fd)


region(
    gateway("hall", 0) + modem(tcp=f"127.0.0.1:{BASE + 12}"),
    gateway("hill", 1) + modem(channel="ridge", tcp=f"127.0.0.1:{BASE + 13}"),
    gateway("mast", 2, kind="radio", apps=None),
    *(modem(channel=name, device=names(name)[0]) for name in airs),
    channel("hall", "mast"),
    channel("hill", "mast").replace("bay", "ridge"),
)
friends("hall", "hill")
keep_apart(hall=["ana"], hill=["ben"])
plug("ridge"), plug("bay")
start_first("hall", "hill", "mast")
attach("ana", 0), attach("ben", 1)
assert send("ana", "ben", "All well", "delivered", 60)
order, brownouts = ["bay", "ridge"], 0
while brownouts < 4 and all(it["attached"] for it in node_status(2)["modems"]):
    unplug(order[0]), unplug(order[1])
    time.sleep(2.4)
    plug(order[0]), plug(order[1])
    order, brownouts = order[::-1], brownouts + 1
    time.sleep(5)
has_crossed = send("ana", "ben", "The roof is off", "delivered", 60, "--emergency")
finish(
    has_crossed,
    "an emergency crosses the relay",
    f"after {brownouts} brownouts, crossed={has_crossed}; the relay's problems are {node_status(2)['problems']}",
)
