"""A script repeats a send with the same label, after the resident has deleted the delivered message from the page.
A repeated label must be one message. (CONTROL: nothing is deleted.)"""

import json
import socket
import time

from apps import friends, lines, page
from nodes import node
from regions import gateway, region
from rig import CONTROL, finish, until


def ask(who, *commands):
    """The answers to commands on the app's socket."""
    with socket.socket(socket.AF_UNIX) as line:
        line.connect(f"{who}/app.sock")
        stream, answers = line.makefile("rw"), []
        for command in commands:
            print(json.dumps(command), file=stream, flush=True)
            answers.append(next(said for said in map(json.loads, stream) if "status" not in said))
        return [said.get("answer", said) for said in answers]


region(gateway("quay", 0))
ana, ben = friends("quay", "quay")
node("quay"), page("ana", 0), page("ben", 1)
for label, how in [(7731, "erase"), (7732, "clear")]:
    command = {"do": "send", "contact": "ben", "label": label, "content": {"text": f"Before {how}"}}
    [message] = ask("ana", command)
    assert until(lambda: lines("ana", "list", "ben")[-1]["state"] == "delivered", 20)
    if not CONTROL:
        ask(
            "ana",
            {"do": "erase", "message": message["id"]}
            if how == "erase"
            else {"do": "clear", "contact": "ben", "revision": None},
        )
    ask("ana", command)
    time.sleep(2)
shown = [m["text"] for m in lines("ben", "list", "ana")]
finish(shown == ["Before erase", "Before clear"], "Ben sees each text once", f"he sees {shown}")
