"""A file gives each shore its own words. The alerter cancels the south's by hand, and then opens an earlier update that drops the north. Right, by
alerts.md: it replaces all that it refers to, so the north's warning ends. The file is refused. (CONTROL: she cancels nothing.)"""

from apps import app, lines
from listings import alerts
from office import cap, headlines, placed_info, start_shores, two_shores
from rig import CONTROL, finish, until
from shores import NORTH, SOUTH, issue

two_shores()
start_shores(60)
issue("desk", "one", "Alert", [], ("Flood warning", NORTH), ("Flood watch", SOUTH))
assert headlines("nia") == ["Flood warning"]
thread = next(it["thread"] for it in lines("sam", "alert", "list") if it["is_here"])
if not CONTROL:
    app("desk", "alert", "cancel", thread)
done = cap("two", -25, "Update", [("one", -30)], placed_info("Flood watch", *SOUTH))
finish(
    until(lambda: not headlines("nia"), 10),
    "the north's warning ends",
    f"Nia has {alerts('nia')}, and the command exits with {done.returncode} and {done.stderr!r}",
)
