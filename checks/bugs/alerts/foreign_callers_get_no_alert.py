"""Two gateways are never at a foreign bundle node together: each calls there in turn, two hours after the other. The node keeps a bundle for its lifetime.
A text, an alert that lasts two days and a new plan are saved at the quay. All must cross within three rounds. The nodes' clocks jump between calls.
Needs libfaketime. (CONTROL: the calls are 40 minutes apart.)"""

import time

from apps import app, lines, page, resident, send
from clocks import wrong_clock
from nodes import node_status
from office import appoint_alerter
from regions import gateway, link, region
from relay import SlowRelay
from rig import BASE, CHILDREN, CONTROL, finish, harbor, spawn, until

region(gateway("quay", 0), gateway("isle", 1), link("quay", "isle"))
appoint_alerter("quay")
ben = resident("ben", "isle")
relay = SlowRelay(BASE + 14)
relay.stand_in("quay", "isle")
env = {**wrong_clock("+0"), "FAKETIME_DONT_FAKE_MONOTONIC": "0"}
relay.away = {1, 2}
for name in "quay", "isle":
    spawn(name, "node", f"cove/nodes/{name}/node.toml", env=env)
assert until(lambda: node_status(0) and node_status(1), 20)
assert send("desk", ben, "Can you hear me?", "saved")
app("desk", "alert", "send", "--hours", 48, "Boil all water")
time.sleep(1), harbor("region", "sign", "cove.toml", "cove")
old = node_status(1)["plan_serial"]
app("desk", "--region", "cove/region.plan", "publish")
assert until(lambda: node_status(0)["plan_serial"] > old, 30)
for call in range(6):
    relay.away = {2 - call % 2}
    time.sleep(12)
    relay.away = {1, 2}
    time.sleep(3)
    relay.skipped_s += 2400 if CONTROL else 7200
    wrong_clock(f"+{relay.skipped_s}")
    time.sleep(3)
has_text, has_plan = node_status(1)["node"]["in_mailboxes"] > 0, node_status(1)["plan_serial"] > old
CHILDREN[0].kill(), page("ben", 1)
has_alert = bool(until(lambda: lines("ben", "alert", "list"), 15))
finish(
    has_text and has_alert and has_plan,
    "the isle has the text, the alert and the plan after three rounds",
    f"text={has_text}, alert={has_alert}, plan={has_plan}; Ben is at {lines('ben', 'status')[0]['gateway']}; {len(relay.expired)} bundles expired at the foreign node",
)
