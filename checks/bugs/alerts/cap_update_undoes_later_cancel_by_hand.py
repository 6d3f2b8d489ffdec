"""The county cancels a flood warning by hand. A colleague, whose app knows that, then opens an update that the office had sent 25 minutes before.
Right: it is refused, as any update of a known cancellation is, or she is told. It sounds as a new alert. (CONTROL: she updates by hand.)"""

from apps import app, lines, resident
from listings import alerts
from nodes import start_first
from office import cap, in_force, placed_info
from rig import CONTROL, finish, until
from shores import BOTH, issue, two_alerters

two_alerters()
resident("nia", "north")
start_first("north", "south")
issue("desk", "one", "Alert", [], ("Flood warning", BOTH))
thread = lines("nia", "alert", "list")[0]["thread"]
assert until(lambda: alerts("night"), 20)
app("desk", "alert", "cancel", thread)
assert until(lambda: alerts("night")[0][1] == "cancelled", 20)
if CONTROL:
    done = app("night", "alert", "send", "Leave now", "--update", thread, must=False)
else:
    done = cap("two", -25, "Update", [("one", -30)], placed_info("Leave now", *BOTH), who="night")
finish(
    not in_force("nia") or bool(done.stderr),
    "the order stays cancelled, or the alerter is told",
    f"Nia has {alerts('nia')}, and the command exits with {done.returncode} and {done.stderr!r}",
)
