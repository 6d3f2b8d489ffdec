"""Ana's post waits at the gateway for Ben, whose phone has been stolen. She blocks the old key, and takes his new card in its place. The thief then opens
the app. Right: he gets no copy, as when she only replaces the card. (CONTROL: she doesn't block the old key.)"""

import time

from apps import app, page
from listings import texts
from rig import CONTROL, finish
from villages import know, one_gateway

_, cards = one_gateway("ana", "ben", "cai")
know("ana", cards, "ben", "cai"), page("ana", 0)
app("ana", "group", "make", "street", "ben", "cai"), app("ben", "list")
app("ana", "send", "--to", "street", "The house is empty")
CONTROL or app("ana", "trust", "ben", "blocked")
app("new", "--region", "cove/region.plan", "init", "ben", "quay")
app("ana", "add", app("new", "card").stdout.strip(), "--replace")
time.sleep(4)
read = texts("ben", "street")
finish(not read, "the thief reads nothing", f"he reads {read}")
