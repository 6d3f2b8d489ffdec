"""Bea, a dispatcher of Bay, works from Hill. The operator lists Cat as well. Ana calls with her address, and Cat takes the call and shuts her laptop. Ana calls again.
Right: Bea, the only one on shift, gets the call with the address. She must not get the later words alone. (CONTROL: Bea has been handed the plan that lists Cat.)"""

import time

from apps import app, lines, take_plan
from commands import status
from counties import Wifi, appoint, run, start
from desks import queue_with_holders, stages
from evacuation import BAY, HILL, found_counties
from rig import CONTROL, finish, stop, until

FIRST, LATER = "12 Elm Street. My father can't walk", "The water is at the stairs now"


def words():
    return [
        it["text"] for call in lines("bea", "calls", "--all") for it in lines("bea", "list", call["contact"])
    ]


found_counties("bea"), start("quay", BAY, "bay")
Wifi("ana", BAY), Wifi("bea", HILL), run("ana"), run("bea")
assert until(lambda: status("bea")["gateway"] and status("ana")["gateway"], 60)
appoint("cat", "quay", "bay"), app("ana", "--region", "bay/region.plan", "publish")
take_plan("cat", *["bea"] * CONTROL, of="bay"), Wifi("cat", BAY)
cat = run("cat")
time.sleep(18)
app("ana", "call", FIRST)
app("cat", "mark", "taken", lines("cat", "calls")[0]["id"]), time.sleep(5), stop(cat)
app("ana", "call", LATER, "--until", "saved")
until(lambda: time.sleep(1) or LATER in words(), 120), time.sleep(15)
finish(
    {FIRST, LATER} <= set(words()),
    "Bea has both of Ana's texts",
    f"she has {words()}, and her list is {queue_with_holders('bea')}; Ana sees {stages('ana')}",
)
