"""Ana of Bay is near the county line, with both Bay's Cape and Hill's Depot in reach. Cape restarts, so her app moves to Depot. The border is
then cut. She sends Ben in Bay an emergency. Right: her app changes back to Cape, as it leaves any gateway that is cut off, and he gets it.
(CONTROL: Depot is a gateway of Bay.)"""

import time

from apps import app, resident, send
from commands import status
from counties import Reach, Wifi, run, start, treaty
from listings import texts
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, stop, until

own = [gateway("depot", 2), link("quay", "depot")] if CONTROL else []
region(gateway("quay", 0), gateway("cape", 1), link("quay", "cape"), *own, name="bay")
if not CONTROL:
    region(gateway("depot", 2), gateway("college", 3), link("depot", "college"), name="hill")
    treaty("bay", "hill", "--link", "quay", "depot")
ana, ben = resident("ana", "quay", "bay"), resident("ben", "quay", "bay")
app("ben", "add", ana)
cable = Reach(BASE + 6)
start("quay", 0, "bay", [(BASE + 6, cable.port)]), start("depot", 2, "bay" if CONTROL else "hill")
cape, _ = start("cape", 1, "bay"), CONTROL or start("college", 3, "hill")
Wifi("ben", 0), Wifi("ana", 1), run("ben"), run("ana")
assert send("ana", ben, "Hello", "delivered", 60)
Wifi("ana", 2), stop(cape)
assert until(lambda: status("ana")["gateway"] in ("depot", "hill"), 60)
start("cape", 1, "bay"), cable.lead_to(None)
time.sleep(5)
assert send("ana", ben, "Help us", "saved", 20, "--emergency")
has_it = until(lambda: time.sleep(2) or "Help us" in texts("ben", "ana"), 240)
seen = status("ana")
finish(
    has_it,
    "Ben gets it through Cape",
    f"{has_it}; she is at {seen['gateway']}, and reads: {seen['network']['text']}",
)
