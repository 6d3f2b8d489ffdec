"""Twelve residents each send a file, eight of 1.1 MB and four of 900 KB, over a shared Wi-Fi of 64 kbit/s whose queue is first in, first out.
A minute later each of them, and Ana, sends an emergency. All must be saved within 45 s. Needs unshare, ip and /dev/net/tun. (CONTROL: two send files.)"""

import os
import time

import isolated  # noqa: F401
from apps import app, lines, resident
from line import Wire
from nodes import node_status, start_node
from regions import gateway, region
from rig import BASE, CONTROL, finish, spawn, until

wire = Wire(64000, 0.005, 0.0, 200)
crowd = [f"r{n}" for n in range(12)]
region(gateway("quay", 0, storage_mib=512, apps=f"192.0.2.2:{BASE + 1}"))
config = open("cove/nodes/quay/node.toml").read()
open("cove/nodes/quay/node.toml", "w").write(config.replace("192.0.2.2", "192.0.2.1"))
ben = resident("ben", "quay")
for who in "ana", *crowd:
    resident(who, "quay")
start_node("quay", 0, within_s=20)
for who in "ana", *crowd:
    spawn(who, "app", "--folder", who, "--port", 0)
assert until(lambda: node_status(0)["app_connections"] == 13, 60)
for n, who in enumerate(crowd[:2] if CONTROL else crowd):
    open("photo.bin", "wb").write(os.urandom(1_100_000 if n % 3 else 900_000))
    app(who, "send", "--to", ben, "--until", "waiting", "--file", "photo.bin")
time.sleep(60)
attached = node_status(0)["app_connections"]
for who in "ana", *crowd:
    app(who, "send", "--to", ben, "--until", "waiting", "--emergency", "The roof is off")
start, saved = (
    time.monotonic(),
    lambda: sum(lines(who, "list", ben)[-1]["state"] == "saved" for who in ["ana", *crowd]),
)
until(lambda: time.sleep(1) or saved() == 13, 45)
finish(
    saved() == 13,
    "all 13 emergencies are saved within 45 s",
    f"{saved()} after {time.monotonic() - start:.0f} s; {attached} apps were connected before, and {node_status(0)['app_connections']} are now",
)
