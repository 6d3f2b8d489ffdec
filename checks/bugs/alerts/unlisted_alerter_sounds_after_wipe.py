"""Olga is taken off the list of alerters, and Hall runs that plan. Farm is cut off, and she issues a new alert there. Hall then loses its data folder,
or with FAST=1 has had a clock that is an hour fast. The link comes back. Right: it doesn't sound at Hall. (CONTROL: Hall only restarts.)"""

import os
import shutil
import time

from apart import cables, keep_apart
from apps import app, publish, resident, take_plan
from clocks import wrong_clock
from desks import attach
from nodes import node_status, start_node
from office import in_force
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, kill, spawn, until

FAST = os.environ.get("FAST")
region(gateway("hall", 0), gateway("farm", 1), link("hall", "farm"))
shutil.copy("cove.toml", "without.toml")
harbor("region", "alerter", "cove.toml", "olga", resident("olga", "farm"))
sign(), take_plan("olga"), resident("ana", "hall")
set_link = cables("hall", "farm")
keep_apart(hall=["ana"], farm=["olga"])
shutil.copytree("cove/nodes", "pi/nodes")
hall = spawn("hall", "node", "pi/nodes/hall/node.toml", env=wrong_clock("+1h") if FAST else None)
start_node("farm", 1, 60, "pi"), attach("ana", 0)
set_link(False)
old = node_status(0)["plan_serial"]
shutil.copy("without.toml", "cove.toml"), sign()
assert publish("ana").returncode == 0 and until(lambda: node_status(0)["plan_serial"] > old, 60)
app("olga", "alert", "send", "Leave your houses")
time.sleep(5), kill(hall)
if not CONTROL and not FAST:
    shutil.rmtree("pi/nodes/hall/data")
start_node("hall", 0, 60, "pi")
assert node_status(0)["plan_serial"] > old
set_link(True)
sounding = until(lambda: in_force("ana"), 30)
finish(not sounding, "an unlisted key's new alert doesn't sound", f"in force for Ana: {sounding}")
