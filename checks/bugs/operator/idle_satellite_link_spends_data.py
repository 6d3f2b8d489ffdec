"""Two gateways are joined by a metered satellite link of 256 kbit/s, and nobody writes anything. The script counts the IP bytes of a quiet minute.
Right: the idle link costs under 10 MB a day. (Control: there is no link.)"""

import time

from nodes import start_node
from regions import gateway, link
from rig import CONTROL, finish, harbor


def carried():
    return next(int(line.split()[1]) for line in open("/proc/net/dev") if line.strip().startswith("lo:"))


dish = link("quay", "isle").replace("wifi", "satellite").replace("10_000_000", "256_000\ndelay_ms = 300")
open("cove.toml", "w").write(
    'name = "cove"\n' + gateway("quay", 0) + gateway("isle", 1) + ("" if CONTROL else dish)
)
(
    harbor("region", "keys", "cove.toml", "cove"),
    harbor("region", "sign", "cove.toml", "cove", "--allow-unreachable"),
)
start_node("quay", 0, 60), start_node("isle", 1, 60)
time.sleep(20)
before = carried()
time.sleep(60)
mb_a_day = (carried() - before) * 1440 / 1e6
finish(
    mb_a_day < 10,
    "an idle satellite link costs under 10 MB a day",
    f"{mb_a_day:.1f} MB a day, which is {mb_a_day * 30:.0f} MB a month",
)
