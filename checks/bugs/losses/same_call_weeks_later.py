"""A gateway has no clock of its own, and is an hour behind. A resident calls "Help", and the desk closes the call. Fifteen days
later they call "Help" again. In the control, the gateway's clock is right. Needs libfaketime, unshare and ip."""

import time

import isolated  # noqa: F401
from apps import app, lines, page, resident
from clocks import wrong_clock
from nodes import node_status
from regions import gateway, region
from rig import CONTROL, TMP, finish, harbor, spawn, stop, until

BEHIND_S = 0 if CONTROL else 3600


def clock(name, ahead_s):
    open(name + ".clock", "w").write(f"{ahead_s:+d}\n")
    return {**wrong_clock("+0"), "FAKETIME_TIMESTAMP_FILE": f"{TMP}/{name}.clock"}


def start(day):
    running = [spawn("quay", "node", "cove/nodes/quay/node.toml", env=clock("quay", day * 86400 - BEHIND_S))]
    assert until(lambda: node_status(0), 10)
    running += [
        page(who, i + 2 * bool(day), env=clock(who, day * 86400)) for i, who in enumerate(["desk", "ana"])
    ]
    assert until(lambda: node_status(0)["node"]["attached_apps"] == 2, 10)
    time.sleep(3)
    return running


region(gateway("quay", 0))
harbor("region", "desk", "cove.toml", "Dispatch", resident("desk", "quay"))
harbor("region", "sign", "cove.toml", "cove")
app("desk", "--region", "cove/region.plan", "card"), resident("ana", "quay")
running = start(0)
app("ana", "call", "--without-name", "Help")
app("desk", "mark", "closed", *[call["id"] for call in lines("desk", "calls")])
assert not lines("desk", "calls")
time.sleep(3)
for child in running:
    stop(child)

start(15)
stage = lines("ana", "call", "--without-name", "Help")[0]["call"]["stage"]
is_open = until(lambda: lines("desk", "calls"), 20)
finish(
    is_open,
    "the desk has the second call among its open ones",
    f"the caller is told {stage!r}; the desk has {len(is_open)} open calls, and {len(lines('desk', 'calls', '--all'))} in all",
)
