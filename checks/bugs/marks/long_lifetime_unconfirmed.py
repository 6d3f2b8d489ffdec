"""The region's lifetime is 14 days. Ana writes to Ben, whose app stays closed for 13. Right: her page says "Not confirmed yet"
after 73 hours and not after 71, and Ben still gets the text. Needs libfaketime."""

import time

from apps import lines, page, resident, send
from browser import Browser
from clocks import wrong_clock
from nodes import node_status
from regions import gateway, region
from rig import finish, spawn, stop, until

region("lifetime_days = 14\n", gateway("quay", 0))
# The gateway counts the time too, so to the apps, which are closed at each step, it has really passed.
env = {**wrong_clock("+0"), "FAKETIME_DONT_FAKE_MONOTONIC": "0"}
spawn("quay", "node", "cove/nodes/quay/node.toml", env=env)
assert until(lambda: node_status(0), 30)
ana, ben = resident("ana", "quay"), resident("ben", "quay")
assert send("ana", ben, "We are at the school", "saved")


def pass_to(hours):
    wrong_clock(f"+{hours}h")
    time.sleep(2)
    assert until(lambda: node_status(0), 30)


pass_to(71)
early = lines("ana", "list", ben, env=env)[0]["overdue"]
pass_to(73)
running = page("ana", 0, env=env)
browser = Browser("ana")
browser.open_chat()
is_labelled = until(lambda: "Not confirmed yet" in browser.words(), 60)
stop(running)
pass_to(13 * 24)
has_come = until(lambda: any(line["state"] == "received" for line in lines("ben", "list", ana, env=env)), 60)
finish(
    not early and is_labelled and has_come,
    "no label at 71 hours, one at 73, and the text on day 13",
    f"{early}, {is_labelled}, {has_come}",
)
