"""A gateway's only neighbour freezes, so its machine still takes connections and nothing answers. The link stays down, and the gateway that dials it
should list that as a problem. In the control the neighbour is killed."""

import signal
import time

from nodes import node, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, until

region(gateway("quay", 0), gateway("hall", 1), link("quay", "hall"))
node("quay")
hall = node("hall")
assert until(lambda: (s := node_status(0)) and s["node"]["reachable_nodes"] == 2, 20)
hall.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
time.sleep(30)
is_listed = until(lambda: node_status(0)["problems"], 60)
status = node_status(0)
finish(
    is_listed,
    "within 90 s a problem is listed",
    f"problems {status['problems']}; the link is up: {status['node']['links'][0]['up']}; drops {status['node']['drops']}",
)
