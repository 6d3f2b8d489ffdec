"""Residents take all of a gateway's seats for apps, of which it has few as it may open only 100 files. It must still serve its page.
(CONTROL: ten residents come.)"""

import http.client
import resource
import time

from apps import resident
from nodes import node_status
from regions import gateway, region
from rig import BASE, CONTROL, finish, spawn, until

region(gateway("quay", 0))
crowd = [f"r{n}" for n in range(10 if CONTROL else 36)]
for who in crowd:
    resident(who, "quay")
spawn(
    "quay",
    "node",
    "cove/nodes/quay/node.toml",
    preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (100, 100)),
)
assert until(lambda: node_status(0), 20)
for who in crowd:
    spawn(who, "app", "--folder", who, "follow"), time.sleep(0.1)
assert CONTROL or until(lambda: "app_connection_limit" in node_status(0)["node"]["drops"], 120)


def is_served():
    connection = http.client.HTTPConnection("127.0.0.1", BASE + 1, timeout=20)
    try:
        connection.request("GET", "/here.txt")
        return connection.getresponse().read() == b"quay"
    except OSError:
        return False
    finally:
        connection.close()


finish(
    until(is_served, 30), "the page is served", f"it is not, with {node_status(0)['app_connections']} apps"
)
