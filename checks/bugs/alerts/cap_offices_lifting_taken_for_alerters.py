"""A file gives each shore its own words, and the alerter adds a shelter to the south's by hand. Later she opens two updates in a row: one drops the
south, and the next tells both shores to leave. Right: the south is told, as no alerter cancelled it. With CANCEL=1 the first is a Cancel for
both shores. (CONTROL: she adds no shelter.)"""

import os
import time

from apps import app, lines
from listings import alerts
from office import cap, headlines, placed_info, start_shores, two_shores
from rig import CONTROL, finish, until
from shores import BOTH, NORTH, SOUTH, issue

two_shores()
start_shores(60)
issue("desk", "one", "Alert", [], ("Flood warning", NORTH), ("Flood watch", SOUTH))
thread = next(it["thread"] for it in lines("sam", "alert", "list") if it["is_here"])
if not CONTROL:
    app(
        "desk",
        "alert",
        "send",
        "Flood watch. The school is open",
        "--update",
        thread,
        "--near",
        "south",
        "--km",
        1,
    )
    time.sleep(2)
if os.environ.get("CANCEL"):
    issue("desk", "two", "Cancel", ["one"], ("Over", BOTH))
else:
    issue("desk", "two", "Update", ["one"], ("Flood warning", NORTH))
done = cap("three", -20, "Update", [("one", -30), ("two", -25)], placed_info("Leave now", *BOTH))
finish(
    until(lambda: "Leave now" in headlines("sam"), 10),
    "the south is told to leave",
    f"Sam has {alerts('sam')}, and the command exits with {done.returncode} and {done.stderr!r}",
)
