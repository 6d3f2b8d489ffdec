"""Ana's text is saved at hall after her backup, and waits for Ben at quay. She is restored, and quay then dies for good. Hall is sound, and Ben attaches
there. Within a day he should have the text. In the control she is not restored. Needs libfaketime, by which the hours pass."""

import os
import time

from rig import (
    app,
    finish,
    gateway,
    lines,
    link,
    node,
    node_status,
    page,
    region,
    resident,
    send,
    spawn,
    until,
    wrong_clock,
)


def clocks(hours):  # The monotonic clock moves too, as it does when time really passes.
    return {**wrong_clock(f"+{hours}h"), "FAKETIME_DONT_FAKE_MONOTONIC": "0"}


env = clocks(0)
region(gateway("hall", 0), gateway("quay", 1), link("hall", "quay"))
hall, quay = spawn("hall", "node", "cove/nodes/hall/node.toml", env=env), node("quay")
assert until(lambda: (node_status(0) or {"node": {}})["node"].get("reachable_nodes") == 2, 30)
ana, ben = resident("ana", "hall"), resident("ben", "quay")
app("ana", "add", ben), app("ben", "add", ana)
app("ana", "backup", "ana.backup", input="correct horse battery\n")
assert send("ana", "ben", "The road is open", "saved")
who = "ana" if os.environ.get("CONTROL") else "spare"
if who == "spare":
    app(who, "restore", "ana.backup", input="correct horse battery\n")
page(who, 0, env=env)
time.sleep(85)
quay.kill(), quay.wait()
page("ben", 1, env=env)
time.sleep(45)


def shown():
    return [m["text"] or m["state"] for m in lines("ben", "list", "ana")]


for hours in range(5, 26, 5):
    clocks(hours)
    if is_shown := until(lambda: "The road is open" in shown(), 20):
        break
finish(
    is_shown,
    "Ben has the saved text",
    f"after {hours} h he has {shown()}, and Ana has {[(m['text'], m['state']) for m in lines(who, 'list', 'ben')]}; hall counts {node_status(0)['node']['counts']}",
)
