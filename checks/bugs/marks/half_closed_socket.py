"""A script writes a command to app.sock and closes its sending side, as `echo ... | socat` and `nc -N` do.
Each command that is carried out must be answered. (CONTROL: it keeps its side open.)"""

import json
import socket

from apps import app, lines, page, resident
from nodes import node
from regions import gateway, region
from rig import CONTROL, finish

region(gateway("quay", 0))
ana, ben = resident("ana", "quay"), resident("ben", "quay")
app("ana", "add", ben)
node("quay"), page("ana", 0)
answered = 0
for label in range(40):
    with socket.socket(socket.AF_UNIX) as line:
        line.connect("ana/app.sock")
        line.sendall(
            json.dumps(
                {"do": "send", "contact": "ben", "label": label, "content": {"text": "Hello"}}
            ).encode()
            + b"\n"
        )
        if not CONTROL:
            line.shutdown(socket.SHUT_WR)
        answered += any("answer" in json.loads(said) for said in line.makefile())
sent = len(lines("ana", "list", "ben"))
finish(answered == sent == 40, "40 sends have 40 answers", f"{sent} were sent, and {answered} answered")
