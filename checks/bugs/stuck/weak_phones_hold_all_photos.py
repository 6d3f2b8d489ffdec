"""Four phones at the edge of the Wi-Fi, with 16 kbit/s each, each send a photo of 900 KB. Ana, who has a good signal, then sends one of 50 KB.
It must be saved within 150 s. (CONTROL: there are three such phones.)"""

import os
import time

from apps import app, lines, page, resident, send
from nodes import node, node_status
from proxies import Narrow, move_port
from regions import gateway, region
from rig import BASE, CONTROL, finish, until

weak = [f"r{n}" for n in range(3 if CONTROL else 4)]
region(gateway("quay", 0))
ben = resident("ben", "quay")
for who in "ana", *weak:
    resident(who, "quay")
move_port("quay", BASE + 1, BASE + 14), node("quay")
assert until(lambda: node_status(0), 20)


class Wifi(Narrow):
    """Each connection has a rate of its own: the one that was set when it began."""

    def pour(self, way, source, sink):
        own = Narrow.__new__(Narrow)
        own.__dict__.update(self.__dict__, free_at=[0, 0])
        own.pour(way, source, sink)


wifi = Wifi(BASE + 1, BASE + 14, 10**8)
page("ana", 0)
assert send("ana", ben, "Hello", "saved")
wifi.bps = 16_000
open("photo.bin", "wb").write(os.urandom(900_000))
for n, who in enumerate(weak):
    page(who, n + 1)
    assert send(who, ben, "Hello", "saved")
    app(who, "send", "--to", ben, "--until", "waiting", "--file", "photo.bin")
time.sleep(3)
open("small.bin", "wb").write(os.urandom(50_000))
start = time.monotonic()
app("ana", "send", "--to", ben, "--until", "waiting", "--file", "small.bin")


def state():
    return lines("ana", "list", ben)[-1]["state"]


until(lambda: time.sleep(2) or state() == "saved", 150)
finish(
    state() == "saved",
    "her photo is saved within 150 s",
    f"it is {state()!r} after {time.monotonic() - start:.0f} s; problems {node_status(0)['problems']}",
)
