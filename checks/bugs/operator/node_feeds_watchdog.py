"""A node runs under a watchdog of 4 s, as its unit's WatchdogSec asks. It must say that it is alive again and again, and not while it
is frozen. In the control it is never frozen."""

import os
import select
import signal
import socket

from regions import gateway, region
from rig import CONTROL, TMP, finish, spawn

manager = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
manager.bind(TMP + "/notify")


def is_fed(seconds: float) -> bool:
    return bool(select.select([manager], [], [], seconds)[0]) and manager.recv(99).strip() == b"WATCHDOG=1"


region(gateway("hall", 0))
env = {**os.environ, "NOTIFY_SOCKET": TMP + "/notify", "WATCHDOG_USEC": "4000000"}
hall = spawn("hall", "node", "cove/nodes/hall/node.toml", env=env)
fed = "WatchdogSec" in open("cove/nodes/hall/harbor-node.service").read() and all(
    is_fed(30) for _ in range(5)
)
if not CONTROL:
    hall.send_signal(signal.SIGSTOP)
goes_on = all(is_fed(30 if CONTROL else 4) for _ in range(10))
finish(fed and goes_on == CONTROL, "it feeds the watchdog while it runs", f"fed={fed}, and later {goes_on}")
