"""Twelve residents each send a file, eight of 1.1 MB and four of 900 KB, over a shared Wi-Fi of 64 kbit/s whose queue is first in, first out.
A minute later each of them, and Ana, sends an emergency. All must be saved within 45 s. Needs unshare, ip and /dev/net/tun. (CONTROL: two send files.)"""

import os
import subprocess
import sys

if not os.environ.get("HR_ISOLATED"):
    os.execvpe("unshare", ["unshare", "-rn", sys.executable, *sys.argv], {**os.environ, "HR_ISOLATED": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
import queue
import struct
import threading
import time

from rig import BASE, app, finish, gateway, lines, node, node_status, region, resident, spawn, until

CONTROL = bool(os.environ.get("CONTROL"))


import fcntl
import random


class Wire:
    """A line under real TCP, inside this script's own network: what goes to 192.0.2.2 comes back to 192.0.2.1, a packet at a time."""

    def __init__(self, bps, delay_s=0.0, loss=0.0, queue_packets=50):
        self.bps, self.delay_s, self.loss, self.queue_packets, self.is_open = (
            bps,
            delay_s,
            loss,
            queue_packets,
            [True, True],
        )
        self.fd, self.queues, self.bytes = (
            os.open("/dev/net/tun", os.O_RDWR),
            [queue.Queue(), queue.Queue()],
            [0, 0],
        )
        fcntl.ioctl(self.fd, 0x400454CA, struct.pack("16sH", b"wire", 0x1001))
        for command in "ip address add 192.0.2.1/24 dev wire", "ip link set wire up":
            subprocess.run(command.split(), check=True)
        for target, args in (self.read, []), (self.pour, [0]), (self.pour, [1]):
            threading.Thread(target=target, args=args, daemon=True).start()

    def read(self):
        leaving = [[], []]
        while packet := os.read(self.fd, 2000):
            way, now = int(BASE <= struct.unpack(">H", packet[20:22])[0] < BASE + 40), time.monotonic()
            leaving[way] = [end for end in leaving[way] if end > now]
            if packet[0] >> 4 == 4 and len(leaving[way]) < self.queue_packets:
                leaving[way].append(max([now, *leaving[way]]) + 8 * len(packet) / self.bps)
                self.bytes[way] += len(packet)
                if self.is_open[way] and random.random() >= self.loss:
                    self.queues[way].put(
                        (
                            leaving[way][-1] + self.delay_s,
                            packet[:12] + packet[16:20] + packet[12:16] + packet[20:],
                        )
                    )

    def pour(self, way):
        while True:
            due, packet = self.queues[way].get()
            time.sleep(max(0, due - time.monotonic())), os.write(self.fd, packet)

    def parts(self, a, b, more=""):
        """Two gateways, and a link between them that is planned just as this line is."""
        return [
            gateway(a, 0),
            gateway(b, 1, address=f"192.0.2.2:{BASE + 3}", listen=f"192.0.2.1:{BASE + 3}"),
            f'[[link]]\nname = "{a}-{b}"\na = "{a}"\nb = "{b}"\ncarrier = "satellite"\nrate_bps = {self.bps}\n'
            f"delay_ms = {round(1000 * self.delay_s)}\nloss = {self.loss}\n{more}",
        ]


wire = Wire(64000, 0.005, 0.0, 200)
crowd = [f"r{n}" for n in range(12)]
region(gateway("quay", 0, storage_mib=512, apps=f"192.0.2.2:{BASE + 1}"))
config = open("cove/nodes/quay/node.toml").read()
open("cove/nodes/quay/node.toml", "w").write(config.replace("192.0.2.2", "192.0.2.1"))
ben = resident("ben", "quay")
for who in "ana", *crowd:
    resident(who, "quay")
node("quay")
assert until(lambda: node_status(0), 20)
for who in "ana", *crowd:
    spawn(who, "app", "--folder", who, "--port", 0)
assert until(lambda: node_status(0)["app_connections"] == 13, 60)
for n, who in enumerate(crowd[:2] if CONTROL else crowd):
    open("photo.bin", "wb").write(os.urandom(1_100_000 if n % 3 else 900_000))
    app(who, "send", "--to", ben, "--until", "waiting", "--file", "photo.bin")
time.sleep(60)
attached = node_status(0)["app_connections"]
for who in "ana", *crowd:
    app(who, "send", "--to", ben, "--until", "waiting", "--emergency", "The roof is off")
start, saved = (
    time.monotonic(),
    lambda: sum(lines(who, "list", ben)[-1]["state"] == "saved" for who in ["ana", *crowd]),
)
until(lambda: time.sleep(1) or saved() == 13, 45)
finish(
    saved() == 13,
    "all 13 emergencies are saved within 45 s",
    f"{saved()} after {time.monotonic() - start:.0f} s; {attached} apps were connected before, and {node_status(0)['app_connections']} are now",
)
