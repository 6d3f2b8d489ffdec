"""A link is planned as 256 kbit/s with a delay of 5 s, and is just that, under real TCP, with no loss. `validate` accepts it. Ana sends a photo of 500 KB.
The session must not end while the photo is crossing. Needs unshare, ip, nft and /dev/net/tun. (CONTROL: the delay is 2.1 s.)"""

import os
import subprocess
import sys

if not os.environ.get("HR_ISOLATED"):
    os.execvpe("unshare", ["unshare", "-rn", sys.executable, *sys.argv], {**os.environ, "HR_ISOLATED": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
import json
import queue
import struct
import threading
import time

from rig import BASE, app, finish, gateway, lines, node, node_status, page, region, resident, until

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


def pin_apps(*gateways):
    """The apps can reach no gateway but the ones that they are attached to, as on separate shores."""
    assert until(lambda: all(node_status(i)["app_connections"] == 1 for i in gateways), 20)
    rule = f"tcp dport {{ {', '.join(str(BASE + 3 * i + 1) for i in gateways)} }} tcp flags syn reject with tcp reset"
    subprocess.run(
        ["nft", "-f", "-"],
        input=f"table ip t {{\nchain c {{\ntype filter hook output priority 0\n{rule}\n}}\n}}\n",
        text=True,
        check=True,
    )


wire = Wire(256_000, 2.1 if CONTROL else 5, queue_packets=1000)
region(*wire.parts("quay", "isle"))
ana, ben = resident("ana", "quay"), resident("ben", "isle")
node("quay"), node("isle")
assert until(lambda: node_status(0) and node_status(1), 20)
page("ana", 0), page("ben", 1), pin_apps(0, 1)
assert until(lambda: node_status(0)["node"]["links"][0]["up"], 60)
open("photo.bin", "wb").write(os.urandom(500_000))
app("ana", "send", "--to", ben, "--until", "saved", "--file", "photo.bin")
start, falls = time.monotonic(), lambda: node_status(0)["node"]["counts"].get("contacts_lost", 0)


def is_shown():
    return "photo.bin" in json.dumps(lines("ben", "list", ana))


until(lambda: time.sleep(1) or falls() or is_shown(), 130)
finish(
    not falls(),
    "the session lasts",
    f"it ended {falls()} times in {time.monotonic() - start:.0f} s, after {wire.bytes[0]} B; shown={is_shown()}; "
    f"the isle counts {node_status(1)['node']['counts']}",
)
