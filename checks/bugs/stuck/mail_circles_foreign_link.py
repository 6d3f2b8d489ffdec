"""A quay reaches a rock through an isle or a hall, and another make of bundle node stands in each of the quay's two links. The link from the isle to the rock
is cut. Right: an emergency from the quay goes through the hall. (CONTROL: the quay's links are ordinary ones.)"""

import time

from apps import page, resident, send
from nodes import node, node_status
from regions import gateway, link, region
from relay import Relay
from rig import BASE, CONTROL, finish, until

names = ["quay", "isle", "hall", "rock"]
region(
    *map(gateway, names, range(4)),
    link("quay", "isle"),
    link("quay", "hall"),
    link("isle", "rock"),
    link("hall", "rock"),
)
resident("ana", "quay")
ben = resident("ben", "rock")


def edit(name, old, new):
    path = f"cove/nodes/{name}/node.toml"
    text = open(path).read()
    assert old in text
    open(path, "w").write(text.replace(old, new))


def links_up(i):
    return sum(it["up"] for it in node_status(i)["node"]["links"])


if not CONTROL:
    relays = Relay(BASE + 13), Relay(BASE + 14)
    relays[0].stand_in("quay", "isle"), relays[1].stand_in("quay", "hall")
    edit("quay", 'foreign = ["quay-hall"]', 'foreign = ["quay-hall", "quay-isle"]')
edit("isle", f"127.0.0.1:{BASE + 9}", f"127.0.0.1:{BASE + 12}")
for name in names:
    node(name)
assert until(lambda: all(map(node_status, range(4))), 30)
assert until(lambda: [links_up(i) for i in range(4)] == [2, 1, 2, 1], 30)
page("ana", 0), page("ben", 1)
time.sleep(15)
is_delivered = send("ana", ben, "The roof is off", "delivered", 75, "--emergency")
finish(
    is_delivered,
    "the emergency is delivered",
    f"delivered: {is_delivered}; the nodes list {[[it['cause'] for it in node_status(i)['problems']] for i in range(4)]}",
)
