"""A satellite link of 10 Mbit/s with 300 ms of delay carries 40 short texts a second, which is about 1% of it. Its connection drops once,
for no time at all, while a photo is crossing. The photo must still arrive within two minutes. In the control the connection stays."""

import os
import threading
import time

from apps import app, lines, resident
from commands import OpenApp
from long_cable import Line
from nodes import node, node_counts
from regions import gateway, region
from rig import BASE, CONTROL, finish, until

TEXTS_PER_S, WRITERS, WAIT_S = int(os.environ.get("TEXTS_PER_S", 40)), 8, int(os.environ.get("WAIT_S", 120))
region(
    gateway("quay", 0, storage_mib=256),
    gateway("isle", 1, storage_mib=256),
    '[[link]]\nname = "sky"\na = "quay"\nb = "isle"\ncarrier = "satellite"\nrate_bps = 10_000_000\ndelay_ms = 300\n',
)
sky = Line("quay", "sky", 1, BASE + 10, 10_000_000, 0.3)
ana, ben, cai = resident("ana", "quay"), resident("ben", "isle"), resident("cai", "isle")
for n in range(WRITERS):
    resident(f"writer{n}", "quay")
node("quay"), node("isle")
assert until(lambda: node_counts(0).get("reachable_nodes") == 2, 30)
writers = [OpenApp(f"writer{n}") for n in range(WRITERS)]
OpenApp("ana"), OpenApp("ben"), OpenApp("cai")
assert until(
    lambda: [lines(who, "status")[0]["gateway"] for who in ("ana", "ben", "cai")] == ["quay", "isle", "isle"],
    60,
)
app("ana", "send", "--to", ben, "--until", "delivered", "I'll send you the roof")


def chatter():
    start = time.monotonic()
    for n in range(TEXTS_PER_S * (WAIT_S + 40)):
        time.sleep(max(0, start + n / TEXTS_PER_S - time.monotonic()))
        writers[n % WRITERS].tell(cai, f"We are at number {n}, and all is well")


threading.Thread(target=chatter, daemon=True).start()
time.sleep(10)
open("roof.jpg", "wb").write(os.urandom(4_000_000))
before = sky.bytes[0]
app("ana", "send", "--to", ben, "--file", "roof.jpg", "--until", "waiting")
assert until(lambda: sky.bytes[0] > before + 500_000, 20)
if not CONTROL:
    sky.reset()
start = time.monotonic()
time.sleep(2)
before = sky.bytes[0]
has_come = until(lambda: time.sleep(1) or lines("ana", "list", ben)[-1]["state"] == "delivered", WAIT_S)
seconds = time.monotonic() - start
finish(
    has_come,
    f"the photo is delivered within {WAIT_S} s",
    f"it is {lines('ana', 'list', ben)[-1]['state']} after {seconds:.0f} s, in which the link was "
    f"{(sky.bytes[0] - before) * 8 / seconds / 100_000:.1f}% full",
)
