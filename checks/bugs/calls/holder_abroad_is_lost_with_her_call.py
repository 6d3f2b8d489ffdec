"""Ana and Bea, a dispatcher of Bay, are at a shelter in Hill, and the border is up. Bea takes Ana's call. Ana's phone dies, and Bea's laptop is stolen.
The operator gives Bea a new card, and she and Bob start their apps in Bay, whose gateway has run throughout. Right: they have the call as new. (CONTROL: Bea took it in Bay.)"""

import time

from apps import app, lines, resident, take_plan
from commands import status
from counties import Wifi, operator, run, start
from desks import queue, stages
from evacuation import BAY, HILL, WORDS, found_counties
from rig import CONTROL, finish, harbor, kill, until

found_counties("bea", "bob"), start("quay", BAY, "bay"), resident("operator", "quay", "bay")
Wifi("ana", HILL), Wifi("bob", BAY), Wifi("operator", BAY), Wifi("bea", BAY if CONTROL else HILL)
pages = [run("bea"), run("ana")]
assert until(lambda: status("bea")["gateway"] and status("ana")["gateway"], 60)
time.sleep(3), app("ana", "call", WORDS, "--until", "saved")
[call] = until(lambda: time.sleep(1) or lines("bea", "calls"), 30)
app("bea", "mark", "taken", call["id"])
assert until(lambda: time.sleep(1) or stages("ana")[0][0] == "taken", 30)
time.sleep(5), kill(*pages)
harbor("region", "desk", "bay.toml", "bea", resident("spare", "quay", "bay")), operator("bay", "sign")
app("operator", "--region", "bay/region.plan", "publish"), take_plan("bob", "spare", of="bay")
Wifi("spare", BAY), run("bob"), run("spare")
finish(
    until(lambda: time.sleep(2) or queue("bob") == [(WORDS, "shown")], 100),
    "Bob has the call as new",
    f"he has {queue('bob')}, and Bea's new laptop {queue('spare')}",
)
