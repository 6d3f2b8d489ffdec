"""Two gateways are joined through another make of bundle node, and nothing is wrong. `watch --once` must exit with 0. In the control the link is an ordinary one."""

import time

from nodes import node, node_status
from regions import gateway, link, region
from relay import Relay
from rig import BASE, CONTROL, finish, harbor, until

region(gateway("quay", 0), gateway("isle", 1), link("quay", "isle"))
if not CONTROL:
    Relay(BASE + 13).stand_in("quay", "isle")
node("quay"), node("isle")
assert until(lambda: all(map(node_status, range(2))), 30)
assert until(lambda: all(node_status(i)["node"]["links"][0]["up"] for i in range(2)), 30)


def watch():
    time.sleep(3)
    return harbor("watch", "cove", "--once", must=False)


is_well = until(lambda: watch().returncode == 0, 90)
finish(
    is_well,
    "watch --once exits with 0",
    f"{watch().stdout}; the nodes list {[node_status(i)['problems'] for i in range(2)]}",
)
