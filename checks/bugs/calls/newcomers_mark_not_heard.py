"""While Maria is off, a call goes on to Tom, a newly listed dispatcher at the next desk, who takes it. Maria's app starts, is handed his mark before the plan that lists him, and declines it.
Her queue has the call as new for minutes. Right: within 30 s she sees that Tom has it. (Control: her app had that plan.)"""

import time

from apps import app, lines, page, resident, take_plan
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, until

region(
    gateway("hall", 0),
    gateway("hill", 1, x_km=9),
    gateway("quay", 2, x_km=1),
    link("hall", "hill"),
    link("hall", "quay"),
)
harbor("region", "desk", "cove.toml", "Maria", resident("maria", "hall")), sign()
take_plan("maria")
harbor("region", "desk", "cove.toml", "Tom", resident("tom", "hill")), sign()
take_plan(*["tom"] + (["maria"] if CONTROL else []))
resident("ana", "quay")
node("hall"), node("hill"), node("quay")
assert until(lambda: all(map(node_status, range(3))), 10)
page("tom", 0), page("ana", 1)
time.sleep(4)
app("ana", "call", "The water is in the house")
app("tom", "mark", "taken", lines("tom", "calls")[0]["id"])
time.sleep(215)
page("maria", 2)
start = time.monotonic()


def queue_of(who):
    return [(line["text"], line["call"]["stage"], line["call"]["by"]) for line in lines(who, "calls")]


is_same = until(lambda: queue_of("maria") == queue_of("tom"), 30)
finish(
    is_same,
    f"Maria's queue is Tom's, {queue_of('tom')}",
    f"after {time.monotonic() - start:.0f} s it is {queue_of('maria')}",
)
