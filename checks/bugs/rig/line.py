"""A slow or long line under real TCP. It needs ip, nft and /dev/net/tun, and a network of the script's own."""

import fcntl
import os
import queue
import random
import struct
import subprocess
import threading
import time

from rig import BASE, gateway, node_status, until


class Wire:
    """A line under real TCP, inside this script's own network: what goes to 192.0.2.2 comes back to 192.0.2.1, a packet at a time."""

    def __init__(self, bps: int, delay_s: float = 0.0, loss: float = 0.0, queue_packets: int = 50) -> None:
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

    def read(self) -> None:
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

    def pour(self, way: int) -> None:
        while True:
            due, packet = self.queues[way].get()
            time.sleep(max(0, due - time.monotonic())), os.write(self.fd, packet)

    def parts(self, a: str, b: str, more: str = "") -> list[str]:
        """Two gateways, and a link between them that is planned just as this line is."""
        return [
            gateway(a, 0),
            gateway(b, 1, address=f"192.0.2.2:{BASE + 3}", listen=f"192.0.2.1:{BASE + 3}"),
            f'[[link]]\nname = "{a}-{b}"\na = "{a}"\nb = "{b}"\ncarrier = "satellite"\nrate_bps = {self.bps}\n'
            f"delay_ms = {round(1000 * self.delay_s)}\nloss = {self.loss}\n{more}",
        ]


def pin_apps(*gateways: int) -> None:
    """The apps can reach no gateway but the ones that they are attached to, as on separate shores."""
    assert until(lambda: all(node_status(i)["app_connections"] == 1 for i in gateways), 20)
    keep_apps_where_they_are(*gateways)


def keep_apps_where_they_are(*gateways: int) -> None:
    ports = ", ".join(str(BASE + 3 * i + 1) for i in gateways)
    rule = f"tcp dport {{ {ports} }} tcp flags syn reject with tcp reset"
    subprocess.run(
        ["nft", "-f", "-"],
        input=f"table ip t {{\nchain c {{\ntype filter hook output priority 0\n{rule}\n}}\n}}\n",
        text=True,
        check=True,
    )
