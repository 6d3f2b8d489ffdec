"""A gauge's script numbers its reports, and uses the number as the `label`. The folder is copied while the app runs. Report 41 goes, and the copy is laid over
the folder, which the app can't notice. The script, whose count has gone back too, sends a new reading as 41. Right: if that says Delivered, Ben has it.
(CONTROL: the new reading is number 42.)"""

import json
import signal
import socket

from apps import app, lines, page, resident, send
from folders import copy_files
from nodes import node
from regions import gateway, region
from rig import CONTROL, finish, kill, until


def states(who, contact):
    return {it["text"]: it["state"] for it in lines(who, "list", contact) if it.get("text")}


def report(label, text):
    command = {"do": "send", "contact": "ben", "label": label, "content": {"text": text}}
    with socket.socket(socket.AF_UNIX) as script:
        script.connect("gauge/app.sock")
        script.sendall(json.dumps(command).encode() + b"\n")
        assert until(lambda: states("gauge", "ben").get(text) == "delivered", 150), states("gauge", "ben")


region(gateway("quay", 0))
gauge, ben = resident("gauge", "quay"), resident("ben", "quay")
app("gauge", "add", ben), app("ben", "add", gauge)
node("quay"), page("ben", 1)
running = page("gauge", 0)
assert send("gauge", "ben", "Hello", "delivered", 60) and send("gauge", "ben", "Ready", "delivered", 60)
running.send_signal(signal.SIGSTOP)
copy_files("gauge", "copy")
running.send_signal(signal.SIGCONT)
report(41, "Level 1.2 m")
kill(running)
copy_files("copy", "gauge")
page("gauge", 2)
assert "Level 1.2 m" not in states("gauge", "ben")
report(42 if CONTROL else 41, "Level 3.9 m")
finish(
    until(lambda: "Level 3.9 m" in states("ben", "gauge"), 10),
    "Ben has the reading that says Delivered",
    f"he has {list(states('ben', 'gauge'))}",
)
