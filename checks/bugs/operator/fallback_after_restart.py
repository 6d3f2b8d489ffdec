"""A channel was retuned once, and a second retuning is dead. The radio node restarts while that is on trial.
It must fall back to the tuning that last worked, and hear the mending plan there. The nodes' clocks run SPEED (10) times fast."""

import math
import os
import shutil
import socket
import struct
import threading
import time

from apps import app, resident
from clocks import wrong_clock
from nodes import node_status
from radios import Air
from regions import gateway, region
from rig import BASE, CONTROL, finish, harbor, kill, spawn, until

SPEED = int(os.environ.get("SPEED", 10))
FIRST, SECOND, DEAD = 869_525_000, 869_475_000, 869_575_000


def airtime(size):
    return (32 + 4.25 + 8 + 5 * math.ceil((8 * size + 12) / 32)) * 0.002048


class Board:
    """A LoRa board with MeshCore's KISS firmware. It hears those on its own tuning, unless that is the jammed one."""

    ALL, AIR = [], threading.Lock()

    def __init__(self, port):
        self.fd, self.radio, self.tunings = None, bytes(10), []
        self.entry = f'[[node.modem]]\nchannel = "bay"\ntcp = "127.0.0.1:{port}"\n'
        self.ALL.append(self)
        threading.Thread(
            target=self.accept, args=[socket.create_server(("127.0.0.1", port))], daemon=True
        ).start()

    def accept(self, server):
        while True:
            client = server.accept()[0]
            client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.fd = client.detach()
            threading.Thread(target=self.read, args=[self.fd], daemon=True).start()

    def write(self, frame):
        if self.fd:
            Air.write(None, self.fd, frame)

    def read(self, fd):
        rest = b""
        try:
            while data := os.read(fd, 4096):
                *frames, rest = (rest + data).split(b"\xc0")
                for frame in filter(None, frames):
                    self.obey(frame.replace(b"\xdb\xdc", b"\xc0").replace(b"\xdb\xdd", b"\xdb"))
        except OSError:
            pass

    def obey(self, frame):
        if frame[0] == 0:
            return threading.Thread(target=self.transmit, args=[frame[1:]], daemon=True).start()
        code = frame[1] if frame[0] == 6 else None
        if code == 0x09:
            self.radio, hz = frame[2:], struct.unpack("<I", frame[2:6])[0]
            self.tunings += [hz] * (self.tunings[-1:] != [hz])
        answers = {
            0x0B: lambda: self.radio,
            0x0E: lambda: bytes([self.AIR.locked()]),
            0x16: lambda: b"Plain board",
            0x0F: lambda: struct.pack("<I", round(1000 * airtime(frame[2]))),
        }
        if code in answers:
            self.write(bytes([6, code | 0x80]) + answers[code]())
        return None

    def transmit(self, data):
        with self.AIR:
            time.sleep(airtime(len(data)) / SPEED)
        self.write(b"\x06\xf8\x01")
        for other in self.ALL:
            if other is not self and other.radio == self.radio and self.tunings[-1] != DEAD:
                other.write(b"\0" + data)


def start(name):
    fast = {"LD_PRELOAD": wrong_clock("+0")["LD_PRELOAD"], "FAKETIME": f"+0 x{SPEED}"} if SPEED > 1 else {}
    return spawn(name, "node", f"sites/nodes/{name}/node.toml", env={**os.environ, **fast})


def parts(hz):
    return [
        gateway("town", 0) + boards[0].entry,
        gateway("hill", 1, kind="radio", apps=None) + boards[1].entry,
        '[[channel]]\nname = "bay"\nmodem = "meshcore"\nband = "eu868"\nbandwidth_hz = 125_000\nspreading_factor = 8\ncoding_rate = 5\n'
        f'power_dbm = 14\nfrequency_hz = {hz}\nduty = 0.1\nmembers = ["town", "hill"]\n',
    ]


def publish(hz):
    open("cove.toml", "w").write('name = "cove"\n' + "".join(parts(hz)))
    serial = int(harbor("region", "sign", "cove.toml", "cove").stdout.split()[2].rstrip("."))
    assert until(
        lambda: app("operator", "--region", "cove/region.plan", "publish", must=False).returncode == 0, 30
    )
    return serial


def runs(serial):
    return until(
        lambda: all((node_status(i) or {}).get("plan_serial") == serial for i in (0, 1)), 900 / SPEED
    )


boards = [Board(BASE + 10), Board(BASE + 11)]
region(*parts(FIRST))
resident("operator", "town")
shutil.copytree(
    "cove/nodes", "sites/nodes"
)  # Each node has its own machine, and so its own copy of its files.
config = open("sites/nodes/hill/node.toml").read().replace("127.0.0.1:4557", f"127.0.0.1:{BASE + 4}")
open("sites/nodes/hill/node.toml", "w").write(config)
_, hill = start("town"), start("hill")
assert until(lambda: node_status(0) and node_status(1), 10)
assert runs(publish(SECOND))
time.sleep(150 / SPEED)  # They answer each other there, which ends its trial.
assert runs(publish(DEAD))
if not CONTROL:
    kill(hill), start("hill")
mending = publish(SECOND)
began = time.monotonic()
has_it = until(
    lambda: (
        (node_status(1) or {"node": {"bulletins": {}}})["node"]["bulletins"].get("newest_plan") == mending
    ),
    float(os.environ.get("WAIT_S", 3000)) / SPEED,
)
names = {FIRST: "first", SECOND: "second", DEAD: "dead"}
finish(
    has_it,
    "the radio node falls back to the second tuning, and gets the mending plan",
    f"it has the plan: {bool(has_it)}, after {(time.monotonic() - began) * SPEED / 60:.0f} min of its time; "
    f"its tunings were {[names[hz] for hz in boards[1].tunings]}",
)
