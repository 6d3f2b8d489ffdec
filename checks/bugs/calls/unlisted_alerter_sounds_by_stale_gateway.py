"""Olga is taken off the list of alerters, and Hall runs that plan. Farm is cut off, and has not had it. Olga then issues a new alert at Farm, and the link comes back.
Right: an unlisted key begins nothing new, so it doesn't sound for Ana at Hall, whose plan doesn't list Olga. (CONTROL: Olga is revoked.)"""

import shutil

from apart import cables, keep_apart
from apps import app, publish, resident, take_plan
from desks import attach
from nodes import node_status, start_first
from office import in_force
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, until

region(gateway("hall", 0), gateway("farm", 1), link("hall", "farm"))
shutil.copy("cove.toml", "without.toml")
harbor("region", "alerter", "cove.toml", "olga", resident("olga", "farm"))
sign(), take_plan("olga"), resident("ana", "hall")
set_link = cables("hall", "farm")
keep_apart(hall=["ana"], farm=["olga"])
start_first("hall", "farm"), attach("ana", 0)
set_link(False)
old = node_status(0)["plan_serial"]
harbor("region", "revoke", "cove.toml", "olga", "--alerter") if CONTROL else shutil.copy(
    "without.toml", "cove.toml"
)
print(sign().stderr)
assert publish("ana").returncode == 0 and until(lambda: node_status(0)["plan_serial"] > old, 60)
app("olga", "alert", "send", "Leave your houses")
set_link(True)
sounding = until(lambda: in_force("ana"), 30)
finish(not sounding, "an unlisted key's new alert doesn't sound", f"in force for Ana: {sounding}")
