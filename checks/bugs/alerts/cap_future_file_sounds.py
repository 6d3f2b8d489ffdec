"""A warning is drafted for tomorrow, with tomorrow's `sent` and `effective`, and opened today. The laptop, its gateway and a neighbour all have the right time.
Right: it is refused, as it is not yet effective. (CONTROL: its `sent` is now.)"""

from nodes import node, node_status
from office import at, cap, county, in_force, placed_info, start_gateway
from regions import gateway, link
from rig import CONTROL, finish, until

DAY = 24 * 60
county("quay", gateway("quay", 0), gateway("hall", 1), link("quay", "hall"))
start_gateway("quay"), node("hall")
assert until(lambda: node_status(0)["node"]["reachable_nodes"] == 2, 30)
block = placed_info("Leave now", "Shore", "", DAY + 180, f"<effective>{at(DAY)}</effective>")
done = cap("first", 0 if CONTROL else DAY, "Alert", [], block)
has = in_force("nia")
finish(
    done.returncode and not has,
    "a refusal",
    f"Nia has {has}; the command gave {done.returncode, done.stderr}",
)
