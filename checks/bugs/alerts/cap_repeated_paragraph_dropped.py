"""An evacuation order lists three zones of one town in its description. Zones A and C must leave, and zone B may stay.
Right: residents read every paragraph of it. In the control, zone C's order differs from zone A's by a word."""

from apps import page
from office import NORTH, cap, info, sirens, start_shores, two_shores
from rig import CONTROL, finish, until

two_shores()
start_shores(within_s=10)
page("desk", 0), page("nia", 1), page("sam", 2)
last = "Leave at once." if CONTROL else "Leave now."
paragraphs = ["ZONE A", "Leave now.", "ZONE B", "You may stay at home.", "ZONE C", last]
description = "<description>" + "\n\n".join(paragraphs) + "</description>"
done = cap(
    "gale-1", -1, "Alert", [], info("Evacuation order", NORTH).replace("<area>", description + "<area>")
)
assert done.returncode == 0, done.stderr
assert (read := until(lambda: sirens("nia"), 30))
finish(
    "\n\n".join(paragraphs) in read[0],
    f"the resident reads {paragraphs}",
    f"the command warns of {done.stderr!r}, and she reads {read}",
)
