"""Ana's backup has 600 saved texts that await receipts. Ben has them all. She restores it, and they are sent again.
Under 1,024 have arrived, so Ben must see each once. (CONTROL: 400 texts.)"""

import json
import socket
import time

from apps import app, friends, lines, page
from nodes import node
from regions import gateway, region
from rig import CONTROL, finish, kill, until


def ask(who, *commands):
    """The answers to commands on the app's socket."""
    with socket.socket(socket.AF_UNIX) as line:
        line.connect(f"{who}/app.sock")
        stream, answers = line.makefile("rw"), []
        for command in commands:
            print(json.dumps(command), file=stream, flush=True)
            answers.append(next(said for said in map(json.loads, stream) if "status" not in said))
        return [said.get("answer", said) for said in answers]


COUNT = 400 if CONTROL else 600
region(gateway("quay", 0))
ana, ben = friends("quay", "quay")
node("quay")
first = page("ana", 0)
ask(
    "ana",
    *(
        {"do": "send", "contact": "ben", "label": n, "content": {"text": f"Reading {n}"}}
        for n in range(COUNT)
    ),
)
assert until(lambda: all(m["state"] == "saved" for m in lines("ana", "list", "ben")), 60)
app("ana", "backup", "backup", input="seven green herring boxes\n")
kill(first)
page("ben", 1)


def texts():
    return [m["text"] for m in lines("ben", "list", "ana") if m["text"]]


assert until(lambda: len(texts()) == COUNT, 60)
app("ana2", "restore", "backup", input="seven green herring boxes\n")
page("ana2", 2)
until(lambda: all(m["state"] != "saved" for m in lines("ana2", "list", "ben")), 120)
time.sleep(3)
finish(
    len(texts()) == COUNT,
    f"Ben sees {COUNT} texts",
    f"he sees {len(texts())}, of which {len(texts()) - len(set(texts()))} are repeats",
)
