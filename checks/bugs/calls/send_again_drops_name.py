"""With no gateway in reach, Ana makes a call without her name, and then one with it. She restores a backup, which withholds both, and sends each again. Then
she makes a new call. Right: the desk has her name with the second call and with the new one. (CONTROL: she doesn't send the nameless one again.)"""

import json
import socket

from apps import app, lines, page, resident
from desks import appoint_desks
from nodes import node
from regions import gateway, region
from rig import CONTROL, finish, until


def names():
    return {it["text"]: it["call"]["name"] for it in lines("maria", "calls", "--all")}


PASSPHRASE = "seven green herring boxes\n"
region(gateway("town", 0))
appoint_desks({"maria": "town"})
resident("ana", "town")
app("ana", "call", "--without-name", "--until", "waiting", "A pole is down")
app("ana", "call", "--with-name", "--until", "waiting", "Water in my cellar")
app("ana", "backup", "backup", input=PASSPHRASE)
app("laptop", "restore", "backup", input=PASSPHRASE)
node("town"), page("maria", 0), page("laptop", 1)
calls = [it for talk in lines("laptop", "list") for it in lines("laptop", "list", talk["key"])]
withheld = [it["id"] for it in calls if it["state"] == "withheld"]
assert len(withheld) == 2, calls
with socket.socket(socket.AF_UNIX) as script:
    script.connect("laptop/app.sock")
    answers = (line for line in map(json.loads, script.makefile()) if "status" not in line)
    for message in withheld[1:] if CONTROL else withheld:
        script.sendall(json.dumps({"do": "send_again", "message": message}).encode() + b"\n")
        assert "answer" in (answer := next(answers)), answer
app("laptop", "call", "--timeout-s", 60, "It is rising")
assert until(lambda: {"Water in my cellar", "It is rising"} <= set(names()), 60), names()
finish(
    until(lambda: names()["Water in my cellar"] == names()["It is rising"] == "ana", 15),
    "the desk has her name with the second call and the new one",
    f"it has {names()}",
)
