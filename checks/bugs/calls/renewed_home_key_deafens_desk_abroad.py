"""Bea, a dispatcher of Bay, works from Hill, and the border is up. The operator gives her home's gateway a new key, installs it, and gives Hill's operator the plan.
Later Bob gets a new card, and that plan is published. Ana calls in Bay.
Right: Bea, the only one on shift, has the call. (CONTROL: the gateway is reinstalled with its old key.)"""

import time

from apps import app, resident
from commands import status
from counties import Wifi, operator, run, start
from desks import stages
from evacuation import BAY, HILL, WORDS, found_counties
from listings import calls
from rig import CONTROL, finish, harbor, stop, until

found_counties("bea", "bob")
quay = start("quay", BAY, "bay")
Wifi("ana", BAY), Wifi("bea", HILL), run("ana"), run("bea")
assert until(lambda: status("bea")["gateway"] and status("ana")["gateway"], 60)
time.sleep(3), stop(quay)
CONTROL or harbor("region", "keys", "bay.toml", "bay", "--renew", "quay")
operator("bay", "sign"), start("quay", BAY, "bay")
operator("hill", "treaty", "bay/region.plan")
resident("hal", "depot", "hill"), Wifi("hal", HILL), app("hal", "--region", "hill/region.plan", "publish")
app("ana", "add", app("hal", "card").stdout.strip()), run("hal")
# The border works.
app("ana", "send", "--to", "hal", "--until", "delivered", "--timeout-s", 120, "Hello")
harbor("region", "desk", "bay.toml", "bob", resident("spare", "quay", "bay"))
operator("bay", "sign"), app("ana", "--region", "bay/region.plan", "publish"), time.sleep(25)
app("ana", "call", WORDS, "--until", "saved")
finish(
    until(lambda: time.sleep(2) or WORDS in calls("bea"), 240),
    "Bea has the call",
    f"she has {calls('bea')}, and Ana sees {stages('ana')}; plans: {[status(it)['plan'] for it in ('bea', 'ana')]}",
)
