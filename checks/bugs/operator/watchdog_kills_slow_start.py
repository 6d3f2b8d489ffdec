"""A node's start takes longer than its watchdog's period, as with a large store on a slow card. Unless it feeds the watchdog meanwhile,
it is killed at every start. Here its configuration is a pipe that stays empty. In the control it starts at once."""

import os
import select
import socket

from regions import gateway, region
from rig import CONTROL, TMP, finish, spawn

CONFIG = "cove/nodes/hall/node.toml"
manager = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
manager.bind(TMP + "/notify")
region(gateway("hall", 0))
if not CONTROL:
    os.remove(CONFIG)
    os.mkfifo(CONFIG)
spawn(
    "hall", "node", CONFIG, env={**os.environ, "NOTIFY_SOCKET": TMP + "/notify", "WATCHDOG_USEC": "4000000"}
)
is_fed = all(select.select([manager], [], [], 30)[0] and manager.recv(99) for _ in range(6))
finish(is_fed, "it feeds the watchdog while it starts", open("hall.log").read())
