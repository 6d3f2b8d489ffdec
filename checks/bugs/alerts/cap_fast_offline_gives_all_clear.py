"""A file says "Leave now" for 45 minutes, and "You may return" from then on. It is opened on a laptop that is an hour fast, while its gateway is off. The gateway is back
at once, the clock is put right, and the file is opened again. Right: Nia is told to leave. Needs libfaketime. (CONTROL: the laptop's clock is right.)"""

from apps import lines
from clocks import wrong_clock
from office import at, cap, county, in_force, placed_info, start_gateway
from regions import gateway
from rig import CONTROL, finish

CLOCK = wrong_clock("+0" if CONTROL else "+1h")
county("quay", gateway("quay", 0))
blocks = [
    placed_info("Leave now", "Shore", "", 45),
    placed_info("You may return", "Shore", "", 240, f"<effective>{at(45)}</effective>"),
]
first = cap("first", -1, "Alert", [], *blocks, env=CLOCK)
start_gateway("quay")
lines("desk", "alert", "list", env=CLOCK)
before = in_force("nia")
wrong_clock("+0")
again = cap("first", -1, "Alert", [], *blocks, env=CLOCK)
after = in_force("nia")
finish(
    any("Leave" in text for text in after),
    "Nia is told to leave",
    f"she has {before}, and then {after}; the commands gave {[(it.returncode, it.stderr) for it in (first, again)]}",
)
