"""Ana's text is saved at hall after her backup, and waits for Ben at quay. She is restored, and quay then dies for good. Hall is sound, and Ben attaches
there. Within a day he should have the text. In the control she is not restored. Needs libfaketime, by which the hours pass."""

import time

from apps import app, friends, lines, page, send
from clocks import later_clocks
from nodes import node, node_counts, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, kill, spawn, until

# The monotonic clock moves too, as it does when time really passes.


env = later_clocks(0)
region(gateway("hall", 0), gateway("quay", 1), link("hall", "quay"))
hall, quay = spawn("hall", "node", "cove/nodes/hall/node.toml", env=env), node("quay")
assert until(lambda: node_counts(0).get("reachable_nodes") == 2, 30)
ana, ben = friends("hall", "quay")
app("ana", "backup", "ana.backup", input="correct horse battery\n")
assert send("ana", "ben", "The road is open", "saved")
who = "ana" if CONTROL else "spare"
if who == "spare":
    app(who, "restore", "ana.backup", input="correct horse battery\n")
page(who, 0, env=env)
time.sleep(85)
kill(quay)
page("ben", 1, env=env)
time.sleep(45)


def shown():
    return [m["text"] or m["state"] for m in lines("ben", "list", "ana")]


for hours in range(5, 26, 5):
    later_clocks(hours)
    if is_shown := until(lambda: "The road is open" in shown(), 20):
        break
finish(
    is_shown,
    "Ben has the saved text",
    f"after {hours} h he has {shown()}, and Ana has {[(m['text'], m['state']) for m in lines(who, 'list', 'ben')]}; hall counts {node_status(0)['node']['counts']}",
)
