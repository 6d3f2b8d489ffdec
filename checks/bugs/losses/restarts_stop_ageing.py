"""A small gateway is full of texts for someone who never comes back, and loses power for a moment every 48 hours. After six days in use that
mail should have expired, and others' texts should go again. In the control it never restarts. Needs libfaketime, which makes the days pass."""

import os
import time

from apps import app, page, resident, send
from clocks import later_clocks
from nodes import node_status
from regions import gateway, region
from rig import CONTROL, finish, kill, spawn, until

# The monotonic clock moves too, as it does when time really passes.


env = later_clocks(0)
region(gateway("quay", 0, storage_mib=1))
zoe, cai, dee = (resident(who, "quay") for who in ("zoe", "cai", "dee"))


def start():
    return (
        spawn("quay", "node", "cove/nodes/quay/node.toml", env=env),
        until(lambda: node_status(0), 10),
    )[0]


quay = start()
for n in range(12):
    resident(who := f"friend{n}", "quay")
    while send(who, zoe, os.urandom(4000).hex(), "saved", 5):
        pass
    while send(who, zoe, os.urandom(300).hex(), "saved", 5):
        pass


def full():
    return (s := node_status(0)["node"]["store"])["live_bytes"] * 100 // s["quota_bytes"]


before = full()
assert before >= 74, before
for hours in (48, 96, 144):
    later_clocks(hours)
    assert until(lambda: node_status(0)["uptime_s"] > 47 * 3600, 10)
    time.sleep(8)
    if not CONTROL:
        kill(quay)
        quay = start()
time.sleep(5)
page("dee", 0, env=env)
code = app(
    "cai",
    "send",
    "--to",
    dee,
    "--until",
    "delivered",
    "Is the road open? " + os.urandom(400).hex(),
    must=False,
    env=env,
).returncode
finish(
    code == 0,
    "after 144 h in use the old mail is gone, and a text is delivered",
    f"exit code {code}; the store was {before}% full and is {full()}% full; drops {node_status(0)['node']['drops']}",
)
