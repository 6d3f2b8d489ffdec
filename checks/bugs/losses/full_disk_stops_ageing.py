"""A gateway's disk has less room than its quota, and is full of photos for someone who never comes back. People keep trying to send more. The node
loses power for a moment every 48 hours. After six days in use the photos should have expired, and the node should save again. In the control it never
restarts. Needs unshare, mount, ip, and libfaketime, which makes the days pass."""

import atexit
import os
import subprocess
import time

import isolated  # noqa: F401
from apps import app, resident
from clocks import later_clocks
from nodes import node_status
from regions import gateway, region
from rig import CONTROL, TMP, finish, kill, spawn, until

# The monotonic clock moves too, as it does when time really passes.


env = later_clocks(0)
region(gateway("quay", 0))
os.mkdir(data := TMP + "/cove/nodes/quay/data")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "card", data], check=True)
atexit.register(subprocess.run, ["umount", "-l", data])
ana, cai, zoe = (resident(who, "quay") for who in ("ana", "cai", "zoe"))


def start():
    return (spawn("quay", "node", "cove/nodes/quay/node.toml", env=env), until(lambda: node_status(0), 30))[0]


def store():
    return until(lambda: node_status(0), 30)["node"]["store"]


quay = start()
while not store()["failing"]:
    open("photo.jpg", "wb").write(os.urandom(500_000))
    app("ana", "send", "--to", zoe, "--file", "photo.jpg", "--timeout-s", 8, must=False)
seen = []
for hours in (48, 96, 144):
    if not seen or not CONTROL:  # Someone tries to send a photo in each of its lives.
        resident(who := f"friend{hours}", "quay")
        app(who, "send", "--to", zoe, "--file", "photo.jpg", "--timeout-s", 5, must=False, env=env)
    later_clocks(hours)
    assert until(lambda: node_status(0)["uptime_s"] > 47 * 3600, 30)
    time.sleep(8)
    seen.append((store()["bundles"], store()["failing"]))
    if not CONTROL:
        kill(quay)
        quay = start()
time.sleep(5)
resident("dee", "quay")
code = app(
    "dee", "send", "--to", cai, "--file", "photo.jpg", "--timeout-s", 20, must=False, env=env
).returncode
finish(
    code == 0,
    "after 144 h in use the old photos are gone, and a new one is saved",
    f"exit code {code}; (bundles, failing) after each two days: {seen}; the store says {store()}",
)
