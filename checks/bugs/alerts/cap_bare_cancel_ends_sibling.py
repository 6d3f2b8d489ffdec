"""One warning covers two shores, and the office gives each shore an Update of its own. It then cancels the north's Update with
a Cancel that refers only to that, and has no <info>, as CAP allows. Right: the south keeps its warning.
In the control, the Cancel draws the north's outline."""

from apps import lines, page
from office import NORTH, SOUTH, cap, in_force, info, start_shores, two_shores
from rig import CONTROL, finish, until

two_shores()
start_shores(within_s=10)
page("desk", 0), page("nia", 1), page("sam", 2)
both = info("Flood warning", NORTH), info("Flood warning", SOUTH)
north_update = info("The north shore should move upstairs", NORTH).replace("Shore", "North shore")
south_update = info("The south shore must leave now", SOUTH).replace("Shore", "South shore")
assert cap("gale-1", -30, "Alert", [], *both).returncode == 0
assert cap("gale-2", -20, "Update", [("gale-1", -30)], north_update).returncode == 0
assert cap("gale-3", -19, "Update", [("gale-1", -30)], south_update).returncode == 0
assert until(lambda: in_force("nia") and "must leave" in "".join(in_force("sam")), 30)
done = cap("gale-4", -1, "Cancel", [("gale-2", -20)], north_update if CONTROL else "")
assert until(lambda: not in_force("nia"), 30)
south = [(a["state"], a["wordings"][0]["text"]) for a in lines("sam", "alert", "list") if a["is_here"]]
finish(
    in_force("sam"),
    "the south keeps its warning",
    f"the Cancel gives {done.returncode, done.stderr}, and the south has {south}",
)
