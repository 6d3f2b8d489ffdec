"""Bea, a dispatcher of Bay who is in Hill, takes Ana's call, tells her that a boat is coming, and puts the call back. Bob starts in Bay, and the border is up.
Right: he reads what Ana has been told. He has the call without that reply. (CONTROL: Bea is in Bay.)"""

import time

from apps import app, lines
from counties import run
from evacuation import call_bea
from rig import finish, until

_, hers = call_bea()
for call in hers:
    app("bea", "mark", "taken", call["id"])
    app("bea", "send", "--to", call["contact"], "--until", "delivered", "A boat is coming")
    app("bea", "mark", "new", call["id"])
run("bob")
caller = until(lambda: lines("bob", "calls"), 30)[0]["contact"]


def read():
    return [it["text"] for it in lines("bob", "list", caller)]


finish(
    until(lambda: time.sleep(2) or len(read()) == 1 + len(hers), 60),
    "Bob has every reply",
    f"he reads {read()}",
)
