"""An alerter's laptop is ten minutes slow. While its gateway is off, it opens a warning that is effective from its `sent`, a minute ago. The gateway is back at once.
Right: residents get it, as each block that was in force at `sent` is issued. Needs libfaketime. (CONTROL: the laptop's clock is right.)"""

from apps import lines
from clocks import wrong_clock
from office import at, cap, county, in_force, placed_info, start_gateway
from regions import gateway
from rig import CONTROL, finish, until

SLOW = wrong_clock("+0" if CONTROL else "-10m")
county("quay", gateway("quay", 0))
block = placed_info("Leave now", "Shore", "", more=f"<effective>{at(-1)}</effective>")
done = cap("first", -1, "Alert", [], block, env=SLOW)
start_gateway("quay")
lines("desk", "alert", "list", env=SLOW)
finish(
    until(lambda: in_force("nia"), 15), "Nia is warned", f"the command gave {done.returncode, done.stderr}"
)
