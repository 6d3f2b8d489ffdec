"""A channel at 868.3 MHz, where eu868 allows 1% of an hour (36 s), has duty = 0.01 and duty_window_s = 3000. `validate` and `sign` accept it.
The modem spends one window's allowance, 3,100 s pass, and it spends another, all within one hour. Right: the file is refused, or the hour's
limit holds. Both of the nodes' clocks jump. Needs libfaketime. (CONTROL: the window is 3600.)"""

import math
import os
import socket
import struct
import threading
import time

from apps import lines, page, resident, send
from clocks import wrong_clock
from nodes import node_status
from radios import Air
from regions import gateway, region
from rig import BASE, CONTROL, finish, harbor, spawn, until


def airtime(size):
    return (32 + 4.25 + 8 + 5 * math.ceil((8 * size + 12) / 32)) * 0.002048


class Board:
    """A LoRa board with MeshCore's KISS firmware, which counts its seconds on the air."""

    ALL, AIR = [], threading.Lock()

    def __init__(self, port):
        self.fd, self.radio, self.seconds = None, bytes(10), 0
        self.entry = f'[[node.modem]]\nchannel = "bay"\ntcp = "127.0.0.1:{port}"\n'
        self.ALL.append(self)
        threading.Thread(
            target=self.serve, args=[socket.create_server(("127.0.0.1", port))], daemon=True
        ).start()

    def serve(self, server):
        while True:
            client, rest = server.accept()[0], b""
            client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.fd = client.fileno()
            try:
                while data := client.recv(4096):
                    *frames, rest = (rest + data).split(b"\xc0")
                    for frame in filter(None, frames):
                        self.obey(frame.replace(b"\xdb\xdc", b"\xc0").replace(b"\xdb\xdd", b"\xdb"))
            except OSError:
                pass

    def write(self, frame):
        if self.fd:
            Air.write(None, self.fd, frame)

    def obey(self, frame):
        if frame[0] == 0:
            threading.Thread(target=self.transmit, args=[frame[1:]], daemon=True).start()
        code = frame[1] if frame[0] == 6 else None
        if code == 0x09:
            self.radio = frame[2:]
        answers = {
            0x0B: lambda: self.radio,
            0x0E: lambda: bytes([self.AIR.locked()]),
            0x16: lambda: b"Plain board",
            0x0F: lambda: struct.pack("<I", round(1000 * airtime(frame[2]))),
        }
        if code in answers:
            self.write(bytes([6, code | 0x80]) + answers[code]())

    def transmit(self, data):
        with self.AIR:
            time.sleep(airtime(len(data)))
        self.seconds += airtime(len(data))
        for board in self.ALL:
            board.write(b"\x06\xf8\x01" if board is self else b"\0" + data)


window_s = 3600 if CONTROL else 3000
boards = Board(BASE + 13), Board(BASE + 14)
lora = (
    '[[channel]]\nname = "bay"\nmodem = "meshcore"\nband = "eu868"\nbandwidth_hz = 125_000\nspreading_factor = 8\ncoding_rate = 5\n'
    f'power_dbm = 14\nfrequency_hz = 868_300_000\nduty = 0.01\nduty_window_s = {window_s}\nmembers = ["quay", "hill"]\n'
)
open("try.toml", "w").write(
    'name = "cove"\n' + gateway("quay", 0) + boards[0].entry + gateway("hill", 1) + boards[1].entry + lora
)
if (done := harbor("region", "validate", "try.toml", must=False)).returncode:
    finish("duty_window_s" in done.stderr, "the window is refused", done.stderr)
region(gateway("quay", 0), boards[0].entry, gateway("hill", 1), boards[1].entry, lora)
ben, senders = resident("ben", "hill"), [f"ana{number}" for number in range(20)]
for who in senders:
    resident(who, "quay")
env = {**wrong_clock("+0"), "FAKETIME_DONT_FAKE_MONOTONIC": "0"}
start = time.monotonic()
for name in ("quay", "hill"):
    spawn(name, "node", f"cove/nodes/{name}/node.toml", env=env)
assert until(lambda: node_status(0) and node_status(1), 30)
page("ben", 1)
assert until(lambda: lines("ben", "status")[0]["gateway"] == "hill", 60)
assert send(senders[0], ben, "Testing", "delivered", 60, "--emergency")
for offset, enough_s in (("+0", 22), ("+3100", 36.5)):
    wrong_clock(offset)
    spent_before = boards[0].seconds
    time.sleep(10)
    for who in senders * 3:
        assert send(who, ben, os.urandom(90).hex(), "saved", 60, "--emergency")
    until(lambda: boards[0].seconds > enough_s, 110)
# In the control the hour's one window is spent. Otherwise the second has begun, and a silent modem would prove nothing.
assert window_s == 3600 or boards[0].seconds > spent_before + 5, (spent_before, boards[0].seconds)
elapsed = 3100 + time.monotonic() - start
assert elapsed < 3600
finish(
    boards[0].seconds <= 36,
    "at most 36 s on the air in an hour",
    f"{boards[0].seconds:.1f} s in {elapsed:.0f} s",
)
