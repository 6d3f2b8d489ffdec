"""The alerter cancels the south's alert by hand. She then opens two updates that were both sent before that, of which each refers only to the file
before it. Right, by alerts.md: both leave the south out. The second warns it again. (CONTROL: the second also refers to the first warning.)"""

from apps import app, lines
from listings import alerts
from office import headlines, start_shores, two_shores
from rig import CONTROL, finish
from shores import BOTH, NORTH, SOUTH, issue

two_shores()
start_shores(60)
issue("desk", "one", "Alert", [], ("Flood warning", NORTH), ("Flood watch", SOUTH))
app("desk", "alert", "cancel", next(it["thread"] for it in lines("sam", "alert", "list") if it["is_here"]))
issue("desk", "two", "Update", ["one"], ("Leave soon", BOTH))
issue("desk", "three", "Update", ["one", "two"] if CONTROL else ["two"], ("Leave now", BOTH))
finish(not headlines("sam"), "the south is left out", f"Sam has {alerts('sam')}")
