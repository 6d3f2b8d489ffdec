"""Two gateways are joined through another make of bundle node, and the far one dies. Within a minute the
near one's status and metrics must stop saying that the link is up. In the control the link is an ordinary
one."""

import time
import urllib.request

from nodes import node, node_status
from regions import gateway, link, region
from relay import Relay
from rig import BASE, CONTROL, finish, harbor, until

region(gateway("quay", 0), gateway("isle", 1), link("quay", "isle"))
if not CONTROL:
    Relay(BASE + 13).stand_in("quay", "isle")
node("quay")
isle = node("isle")
assert until(lambda: all(map(node_status, range(2))), 30)
assert until(lambda: node_status(0)["node"]["reachable_nodes"] == 2, 30)
time.sleep(5)
isle.kill()


def is_told() -> bool:
    status = node_status(0)
    [line] = status["node"]["links"]
    return not line["up"] and bool(status["problems"])


has_told = until(is_told, 60)
metrics = urllib.request.urlopen(f"http://127.0.0.1:{BASE + 2}/metrics").read().decode().splitlines()
finish(
    has_told,
    "the link is not up, and a problem is listed",
    f"{harbor('status', f'127.0.0.1:{BASE + 2}').stdout[:260]}; "
    f"{[it for it in metrics if it.startswith(('harbor_link', 'harbor_problems', 'harbor_reach'))]}",
)
