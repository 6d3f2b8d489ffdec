"""A resident scans a picture that has four of a QR code's corner squares, close together, by the command that the page sends.
In the control, the picture is blank. Needs unshare and ip."""

import base64
import json
import socket
import time

import isolated  # noqa: F401
from apps import page, resident
from regions import gateway, region
from rig import CONTROL, finish

WIDTH, HEIGHT, SQUARES = 52, 99, [(20, 43, 2), (8, 47, 2), (26, 60, 2), (18, 63, 1)]
pixels = bytearray([255] * WIDTH * HEIGHT)
for left, top, module in [] if CONTROL else SQUARES:
    for y in range(7 * module):
        for x in range(7 * module):
            ring = max(abs(x // module - 3), abs(y // module - 3))
            pixels[(top + y) * WIDTH + left + x] = 255 if ring == 2 else 0

region(gateway("quay", 0))
resident("desk", "quay")
running = page("desk", 0)
line = socket.socket(socket.AF_UNIX)
line.connect("desk/app.sock")
line.sendall(
    json.dumps({"do": "read_qr", "width": WIDTH, "pixels": base64.b64encode(pixels).decode()}).encode()
    + b"\n"
)
answer = next((output for output in map(json.loads, line.makefile()) if "status" not in output), None)
time.sleep(1)
finish(
    running.poll() is None and answer,
    "the app says that it reads no code, and goes on",
    f"answer {answer}; exit code {running.poll()}; "
    + " ".join(it for it in open("desk.log") if "fail" in it or "error" in it),
)
