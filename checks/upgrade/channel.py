"""A lossless radio channel of 3 kbit/s, whose modems speak KISS with ACKMODE over TCP to any release."""

import socket
import threading
import time
from contextlib import suppress

from ..wire import LOOPBACK

END, ESCAPE = b"\xc0", b"\xdb"
ESCAPED_END, ESCAPED_ESCAPE = b"\xdb\xdc", b"\xdb\xdd"
DATA, ACKMODE = b"\x00", b"\x0c"
HEADER_BYTES = 3
TABLE = {"name": "bay", "rate_bps": 3000, "frame_bytes": 200, "overhead_ms": 40, "duty": 0.1}


class Channel:
    def __init__(self, port: int) -> None:
        self.port, self.is_cut, self.frames = port, False, 0
        self._hosts: set[socket.socket] = set()
        self._air = threading.Lock()
        self._listener = socket.create_server((LOOPBACK, port))
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self) -> None:
        while True:
            self._hosts.add(host := self._listener.accept()[0])
            threading.Thread(target=self._serve, args=[host], daemon=True).start()

    def _serve(self, host: socket.socket) -> None:
        rest = b""
        with suppress(OSError):
            while data := host.recv(4096):
                *frames, rest = (rest + data).split(END)
                for frame in (it for it in frames if it.startswith(ACKMODE)):
                    self._send(host, frame.replace(ESCAPED_END, END).replace(ESCAPED_ESCAPE, ESCAPE))
        self._hosts.discard(host)

    def _send(self, sender: socket.socket, frame: bytes) -> None:
        header, payload = frame[:HEADER_BYTES], frame[HEADER_BYTES:]
        with self._air:
            time.sleep(0.04 + len(payload) * 8 / 3000)
            self.frames += not self.is_cut
            for host in [sender] if self.is_cut else list(self._hosts):
                said = header if host is sender else DATA + payload
                with suppress(OSError):
                    host.sendall(END + said.replace(ESCAPE, ESCAPED_ESCAPE).replace(END, ESCAPED_END) + END)
