"""A file is refused as too large for the radio, and the largest size that would go is named. A file of that size should be taken.
In the control it is 100 bytes smaller."""

import os

from apps import lines, resident
from nodes import node, node_status
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish, until

air, tnc = Air(BASE + 14), modem(tcp=f"127.0.0.1:{BASE + 14}")
region(gateway("quay", 0), tnc, gateway("farm", 1), tnc, channel("quay", "farm"))
ana, ben = resident("ana", "quay"), resident("ben", "farm")
node("quay"), node("farm")
assert until(lambda: node_status(0) and node_status(1), 10)


def offer(size):
    open("map.pdf", "wb").write(os.urandom(size))
    return lines("ana", "send", "--to", ben, "--file", "map.pdf")[-1]


largest = offer(3_000_000)["refusal"]["largest_bytes"]
second = offer(largest - 100 * CONTROL)
finish(
    second["state"] != "refused",
    f"a file of the named {largest} bytes is saved",
    f"it is {second['state']!r}: {second['refusal']}",
)
