"""Bea, who works from Hill, has Ana's call, and all links are up. The operator lists Cat in her place, and publishes that. Half a minute later Bea, who is never told, replies.
Right: Bob's desk has every line that Ana has been told. (CONTROL: Bea works in Bay.)"""

import time

from apps import app, lines, resident
from counties import operator, run
from evacuation import call_bea
from rig import finish, harbor

REPLY = "A boat is coming"

bea, [call] = call_bea()
app("bea", "mark", "taken", call["id"]), time.sleep(3), run("bob"), time.sleep(5)
harbor("region", "desk", "bay.toml", "bea", resident("cat", "quay", "bay")), operator("bay", "sign")
app("ana", "--region", "bay/region.plan", "publish"), time.sleep(30)
app("bea", "send", "--to", call["contact"], "--until", "waiting", REPLY, must=False), time.sleep(20)
hers = [line.get("text") for talk in lines("ana", "list") for line in lines("ana", "list", talk["key"])]
his = [line.get("text") for line in lines("bob", "list", lines("bob", "calls")[0]["contact"])]
finish((REPLY in hers) == (REPLY in his), "both have the reply, or neither", f"Ana has {hers}, and Bob {his}")
