"""An RNode on Wi-Fi hangs up and turns its radio off when its host has sent nothing for 6.5 s (WR_READ_TIMEOUT_MS in the firmware's Remote.h).
A node with one must stay attached, and not spend its duty on an idle channel. (CONTROL: the boards never hang up, as on USB.)"""

import math
import queue
import select
import socket
import threading
import time

from apps import page, resident, send
from nodes import node, node_status
from radios import Air
from regions import gateway, modem, region
from rig import BASE, CONTROL, finish, until


def airtime(size):
    return (18 + 4.25 + 8 + 5 * math.ceil((8 * (size + 1) + 12) / 32)) * 0.002048


class RNode:
    ALL, AIR = [], threading.Lock()

    def __init__(self, port):
        self.port, self.host, self.settings, self.is_on, self.waiting = port, None, {}, False, queue.Queue()
        self.connections = self.seconds = 0
        self.ALL.append(self)
        threading.Thread(
            target=self.serve, args=[socket.create_server(("127.0.0.1", port))], daemon=True
        ).start()
        threading.Thread(target=self.transmit, daemon=True).start()

    def write(self, frame):
        if host := self.host:
            Air.write(None, host.fileno(), frame)

    def serve(self, server):
        while True:
            self.host, rest, self.connections = server.accept()[0], b"", self.connections + 1
            self.host.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while select.select([self.host], [], [], None if CONTROL else 6.5)[0] and (
                data := self.host.recv(4096)
            ):
                *frames, rest = (rest + data).split(b"\xc0")
                for frame in filter(None, frames):
                    self.obey(frame.replace(b"\xdb\xdc", b"\xc0").replace(b"\xdb\xdd", b"\xdb"))
            host, self.host, self.is_on = self.host, None, False
            host.close()

    def obey(self, frame):
        code, value = frame[0], frame[1:]
        if code == 0:
            self.waiting.put(value)
        elif code == 6:
            self.is_on = self.is_on if value == b"\xff" else value == b"\1"
            self.write(bytes([6, self.is_on]))
        elif code <= 5:
            self.settings[code] = self.settings.get(code, value) if value in (b"\xff", bytes(4)) else value
            self.write(bytes([code]) + self.settings[code])
        elif code == 8:
            self.write(b"\x08\x46")

    def transmit(self):
        while data := self.waiting.get():
            with self.AIR:
                time.sleep(0.05 + airtime(len(data)))
            self.seconds += airtime(len(data))
            for other in self.ALL:
                other.write(
                    b"\x25\0\1" + bytes(9) if other is self else b"\0" + data
                ) if other.is_on else None


boards = RNode(BASE + 13), RNode(BASE + 14)
entries = [modem(tcp=f"127.0.0.1:{board.port}").replace('dialect = "kiss-ackmode"\n', "") for board in boards]
region(
    gateway("quay", 0),
    entries[0],
    gateway("hill", 1),
    entries[1],
    '[[channel]]\nname = "bay"\nmodem = "rnode"\nband = "eu868"\nbandwidth_hz = 125_000\nspreading_factor = 8\ncoding_rate = 5\n'
    'power_dbm = 14\nfrequency_hz = 868_300_000\nduty = 0.01\nmembers = ["quay", "hill"]\n',
)
resident("ana", "quay")
ben = resident("ben", "hill")
node("quay"), node("hill")
assert until(lambda: node_status(0) and node_status(1), 10)
page("ana", 0), page("ben", 1)
assert send("ana", ben, "All well", seconds=90)
time.sleep(20)
before, connections, idle_s = boards[0].seconds, boards[0].connections, 180
time.sleep(idle_s)
spent, drops = boards[0].seconds - before, boards[0].connections - connections
finish(
    drops == 0 and spent < 0.005 * idle_s,
    f"in {idle_s} idle seconds the board is never lost, and the modem uses under half of its 1% duty",
    f"lost {drops} times, and {spent:.1f} s on the air, which is {100 * spent / idle_s:.1f}%",
)
