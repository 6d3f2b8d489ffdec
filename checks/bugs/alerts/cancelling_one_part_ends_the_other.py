"""One CAP file has an order for the north and another for the south, so it makes two threads. The alerter updates the north's by hand, for the whole
region, and later cancels that thread. Right: the south's order, which nobody has touched, stays in force. (CONTROL: she cancels it with no update first.)"""

import json

from apps import app, lines
from office import NORTH, SOUTH, cap, headlines, in_force, info, start_shores, two_shores
from rig import CONTROL, finish, until

two_shores(), start_shores(30)
BLOCKS = info("The north road is shut", NORTH), info("Leave the south now", SOUTH)
issued = map(json.loads, cap("one", -10, "Alert", [], *BLOCKS).stdout.splitlines())
north = next(it["thread"] for it in issued if it["nodes"] == ["north"])
assert until(lambda: headlines("sam") == ["Leave the south now"], 30)
if not CONTROL:
    app("desk", "alert", "send", "The north road opens at six", "--update", north)
app("desk", "alert", "cancel", north)
got = in_force("sam")
seen = [(it["state"], it["wordings"][0]["text"]) for it in lines("sam", "alert", "list")]
again = cap("one", -10, "Alert", [], *BLOCKS)
finish(
    any("Leave the south now" in it for it in got),
    "the south's order stays in force",
    f"Sam has {seen}; opening the file again exits with {again.returncode}, and leaves him {in_force('sam')}",
)
