"""A file gives each shore its own words. The alerter cancels the south's by hand. She then opens an update, sent before that, which tells both
shores to leave. Right: the north, whose alert nobody cancelled, gets it. The whole file is refused. (CONTROL: she cancels nothing.)"""

from apps import app, lines
from listings import alerts
from office import cap, headlines, placed_info, start_shores, two_shores
from rig import CONTROL, finish, until
from shores import NORTH, SOUTH, issue

two_shores()
start_shores(60)
issue("desk", "one", "Alert", [], ("Flood warning", NORTH), ("Flood watch", SOUTH))
if not CONTROL:
    app(
        "desk", "alert", "cancel", next(it["thread"] for it in lines("sam", "alert", "list") if it["is_here"])
    )
blocks = placed_info("Leave now", *NORTH), placed_info("Flood watch", *SOUTH)
done = cap("two", -1, "Update", [("one", -30)], *blocks)
finish(
    until(lambda: headlines("nia") == ["Leave now"], 10),
    "the north is told to leave",
    f"Nia has {alerts('nia')}, and the command exits with {done.returncode} and {done.stderr!r}",
)
