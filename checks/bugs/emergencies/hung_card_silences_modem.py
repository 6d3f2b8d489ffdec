"""A radio relay's card hangs, so its syncs don't return. Emergencies should still pass through it, as they do when its syncs fail at once
(the CONTROL). Needs unshare, ip, nft and strace, which delays the syncs."""

import os
import subprocess
import time

import isolated  # noqa: F401
from apps import lines, page, resident, send
from line import keep_apps_where_they_are
from nodes import node, node_status
from radios import Air
from regions import channel, gateway, link, modem, region
from rig import BASE, CHILDREN, CONTROL, finish, until

air, radio = Air(BASE + 14), modem(tcp=f"127.0.0.1:{BASE + 14}")
region(
    gateway("quay", 0),
    gateway("mast", 1, kind="relay"),
    radio,
    gateway("hill", 2),
    radio,
    link("quay", "mast"),
    channel("mast", "hill"),
)
ana, ben = resident("ana", "quay"), resident("ben", "hill")
quay, mast, hill = node("quay"), node("mast"), node("hill")
assert until(lambda: node_status(0) and node_status(1) and node_status(2), 10)
page("ana", 0), page("ben", 1)
assert send("ana", ben, "All well", seconds=60)
# The apps stay where they are.
keep_apps_where_they_are(0, 1, 2)
fault = "error=EIO" if CONTROL else "delay_enter=900s"
CHILDREN.insert(
    0,
    subprocess.Popen(
        [
            "strace",
            "-f",
            "-qq",
            "-o",
            "/dev/null",
            "-e",
            "trace=fdatasync,fsync",
            "-e",
            f"inject=fdatasync,fsync:{fault}",
            "-p",
            str(mast.pid),
        ],
        stderr=subprocess.DEVNULL,
    ),
)
time.sleep(2)


def shown():
    return sum(line["state"] == "received" for line in lines("ben", "list", ana)) - 1


for n in range(8):
    assert send("ana", ben, f"Help {os.urandom(60).hex()}", "saved", 10, "--emergency")
    until(lambda: shown() > n, 10)
until(lambda: time.sleep(1) or shown() == 8, 150)
finish(
    shown() == 8,
    "all 8 emergencies are shown",
    f"{shown()} are; the relay's problems are {[(p['part'], p['cause']) for p in node_status(1)['problems']]}, "
    f"and it has used {node_status(1)['node']['radio']['duty_used']} of its duty",
)
