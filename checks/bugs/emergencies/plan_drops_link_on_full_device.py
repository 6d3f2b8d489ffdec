"""Ana's device is full, and another program has got some of what her app borrowed, so that a third of the reserve is left. The operator then
publishes a larger plan. Her app must not then say that no gateway is in reach. Needs unshare and ip. (CONTROL: no other program writes.)"""

import os
import time

import isolated  # noqa: F401
from apps import app, lines, resident
from full_device import ANA, fill_and_drain_reserve, reserve, start_on_device
from rig import finish, harbor

start_on_device()
fill_and_drain_reserve(1400000)


def attached():
    return sum(bool(time.sleep(0.5) or lines(ANA, "status")[0]["gateway"]) for _ in range(20))


assert attached() > 10
for name in (f"alerter{i}" for i in range(30)):
    harbor("region", "alerter", "cove.toml", name, resident(name, "quay"))
    os.remove(name + "/app.reserve")
harbor("region", "sign", "cove.toml", "cove")
app("ben", "--region", "cove/region.plan", "publish")
looks = attached()
finish(
    looks > 10,
    "her app is still connected",
    f"attached in {looks} of 20 looks, with {reserve()} B of the reserve; it says {lines(ANA, 'status')[0]['failure']!r}",
)
