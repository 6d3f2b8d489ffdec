"""A gateway has no clock of its own, and is an hour behind. A resident makes a backup, and calls "Help". The desk closes the
call. The resident's laptop dies, they restore the backup on another, and they call "Help" again.
In the control, the gateway's clock is right. Needs libfaketime, unshare and ip."""

import time

import isolated  # noqa: F401
from apps import app, lines, page, resident
from clocks import wrong_clock
from nodes import node_status
from regions import gateway, region
from rig import CONTROL, finish, harbor, kill, spawn, until

region(gateway("quay", 0))
harbor("region", "desk", "cove.toml", "Dispatch", resident("desk", "quay"))
harbor("region", "sign", "cove.toml", "cove")
app("desk", "--region", "cove/region.plan", "card"), resident("ana", "quay")
spawn("quay", "node", "cove/nodes/quay/node.toml", env=wrong_clock("+0" if CONTROL else "-1h"))
assert until(lambda: node_status(0), 10)
page("desk", 0)
laptop = page("ana", 1)
assert until(lambda: node_status(0)["node"]["attached_apps"] == 2, 10)
time.sleep(3)
app("ana", "backup", "ana.backup", input="correct horse\n")
app("ana", "call", "Help")
app("desk", "mark", "closed", *[call["id"] for call in lines("desk", "calls")])
assert not lines("desk", "calls")
time.sleep(3)
kill(laptop)

app("spare", "restore", "ana.backup", input="correct horse\n")
page("spare", 2)
time.sleep(3)
stage = lines("spare", "call", "Help")[0]["call"]["stage"]
is_open = until(lambda: lines("desk", "calls"), 20)
finish(
    is_open,
    "the desk has the second call among its open ones",
    f"the caller is told {stage!r}; the desk has {len(is_open)} open calls, and {len(lines('desk', 'calls', '--all'))} in all",
)
