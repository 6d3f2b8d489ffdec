"""Bea, a dispatcher of Bay who is in Hill, takes Ana's call. Bob's app then starts in Bay, with nobody before it. Ana adds to her call, and the border is up.
Right: Bea, who holds the call, gets those words. She gets them only once she is back in Bay. (CONTROL: Bea is in Bay.)"""

import time

from apps import app
from counties import run
from desks import stages
from evacuation import call_bea
from listings import calls, texts
from rig import finish, until

_, hers = call_bea()
for call in hers:
    app("bea", "mark", "taken", call["id"]), time.sleep(3)
run("bob")
assert until(lambda: calls("bob"), 30)
app("ana", "call", "We have moved to the roof", "--until", "saved")


def read():
    return [texts("bea", call["contact"]) for call in hers]


finish(
    until(lambda: time.sleep(2) or all(len(words) == 2 for words in read()), 90),
    "the call's holder has its later words",
    f"she has {read()}, and Ana sees {stages('ana')}",
)
