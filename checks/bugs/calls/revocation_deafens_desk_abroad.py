"""Bea, a dispatcher of Bay, works from Hill, and the border is up. Bob's laptop is lost, so the operator gives him a new card and publishes that. Then Ana calls in Bay.
Right: Bea, the only one on shift, has the call. Without the new plan she could open no call, and nothing would tell her. (CONTROL: Bob keeps his card.)"""

import time

from apps import app, resident
from commands import status
from counties import Wifi, operator, run, start
from desks import stages
from evacuation import BAY, HILL, WORDS, found_counties
from listings import calls
from rig import CONTROL, finish, harbor, until

found_counties("bea", "bob"), start("quay", BAY, "bay")
Wifi("ana", BAY), Wifi("bea", HILL), run("ana"), run("bea")
assert until(lambda: status("bea")["gateway"] and status("ana")["gateway"], 60)
CONTROL or harbor("region", "desk", "bay.toml", "bob", resident("spare", "quay", "bay"))
operator("bay", "sign"), app("ana", "--region", "bay/region.plan", "publish"), time.sleep(25)
app("ana", "call", WORDS, "--until", "saved")
finish(
    until(lambda: time.sleep(2) or WORDS in calls("bea"), 75),
    "Bea has the call",
    f"she has {calls('bea')}, and Ana sees {stages('ana')}; plans: {[status(it)['plan'] for it in ('bea', 'ana')]}",
)
