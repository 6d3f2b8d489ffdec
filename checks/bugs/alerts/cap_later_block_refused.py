"""A file has a watch for the next hour, and a warning that takes effect in 30 hours. The alerter issues it, and again then, as the command says to.
Right: the warning goes. Every clock is stepped together, and needs libfaketime. (CONTROL: it takes effect in 20 hours.)"""

import time

from apps import app, lines, page
from clocks import wrong_clock
from nodes import node_status
from office import at, cap, county, placed_info
from regions import gateway
from rig import CONTROL, finish, spawn, stop, until

HOURS = 20 if CONTROL else 30
CLOCK = wrong_clock("+0")
county("quay", gateway("quay", 0))
quay = spawn("quay", "node", "cove/nodes/quay/node.toml", env=CLOCK)
assert until(lambda: node_status(0), 30)
blocks = [
    placed_info("High tide", "Shore", "", 60),
    placed_info("Leave now", "Shore", "", 60 * (HOURS + 6), f"<effective>{at(60 * HOURS)}</effective>"),
]
first = cap("first", -1, "Alert", [], *blocks, env=CLOCK)
assert first.returncode == 0 and "issue it again then" in first.stderr, first.stderr
# An app lists its own alert for a minute of running, whatever the clock says.
desk = page("desk", 0, env=CLOCK)
time.sleep(65)
app("desk", "alert", "send", "--test", "A drill", env=CLOCK)
stop(desk)
wrong_clock(f"+{HOURS}h")
done = cap("first", -1, "Alert", [], *blocks, env=CLOCK)
time.sleep(2)
seen = [(it["wordings"][0]["text"], it["state"]) for it in lines("nia", "alert", "list", env=CLOCK)]
finish(
    any("Leave" in text and state == "current" for text, state in seen),
    "Nia has the warning",
    f"she has {seen}; the command gave {done.returncode, done.stderr}",
)
