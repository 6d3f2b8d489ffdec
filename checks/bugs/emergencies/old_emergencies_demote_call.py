"""Yesterday Ana sent ten emergencies to relatives whose apps are closed. Today she reaches another gateway and makes her first call.
It travels as an ordinary text, as resubmitting the ten has spent her allowance. Right: it is a call. (libfaketime moves the day on.)"""

import json
import time

from apps import app, lines, page, resident, send, take_plan
from clocks import wrong_clock
from nodes import node_status
from regions import gateway, link, region
from rig import CONTROL, finish, harbor, kill, spawn, until

region(gateway("hall", 0), gateway("quay", 1), gateway("far", 2), link("hall", "quay"), link("quay", "far"))
desk = resident("desk", "far")
harbor("region", "desk", "cove.toml", "Desk", desk), harbor("region", "sign", "cove.toml", "cove")
take_plan("desk")
days = {**wrong_clock("+0"), "FAKETIME_DONT_FAKE_MONOTONIC": "0"}
hall, quay, far = (
    spawn(name, "node", f"cove/nodes/{name}/node.toml", env=days) for name in ("hall", "quay", "far")
)
assert until(lambda: all(map(node_status, range(3))), 20)
resident("ana", "hall")
relatives = [resident(f"relative{i}", "far") for i in range(5)]
kind = [] if CONTROL else ["--emergency"]
for card in relatives * 2:
    assert send("ana", card, "we are leaving the house", "saved", 20, *kind)

wrong_clock("+1d")
kill(hall)
page("desk", 0, env=days), page("ana", 1, env=days)
assert until(lambda: json.loads(app("ana", "status", must=False).stdout)["gateway"], 60)
time.sleep(10)
app("ana", "call", "my father has stopped breathing", must=False)
(call,) = (
    line for talk in lines("ana", "list") for line in lines("ana", "list", talk["key"]) if line["call"]
)
finish(
    not call["is_demoted"],
    "her first emergency in a day travels as one",
    f"is_demoted: {call['is_demoted']}, stage: {call['call']['stage']}",
)
