"""Ana calls for help, the desk closes the call, and she deletes it. Its words must then be nowhere in app.db.
They are random letters that the text model can't shorten, so that a search of the file finds them. (CONTROL: it is an emergency text to a contact.)"""

import json
import os
import socket
import time

from apps import app, lines, page, resident, take_plan
from nodes import node
from regions import gateway, region, sign
from rig import finish, harbor, kill, until

CONTROL, WORDS = (
    os.environ.get("CONTROL"),
    "\U00075132\U000e23f0\u0140\u07c7\u0130\u1f38\xf9\u058b\u051d\u0244\U00034ede\U0005ef8a\u0707\u0527",
)


def ask(who, command):
    with socket.socket(socket.AF_UNIX) as line:
        line.connect(f"{who}/app.sock")
        stream = line.makefile("rw")
        print(json.dumps(command), file=stream, flush=True)
        return next(said for said in map(json.loads, stream) if "status" not in said)


region(gateway("hall", 0))
harbor("region", "desk", "cove.toml", "Maria", resident("maria", "hall"))
sign()
take_plan("maria")
resident("ana", "hall"), app("ana", "add", resident("ben", "hall"))
node("hall"), page("maria", 0), page("ben", 2)
running = page("ana", 1)
if CONTROL:
    [message] = lines("ana", "send", "--emergency", "--to", "ben", "--until", "delivered", WORDS)
else:
    [message] = lines("ana", "call", WORDS)
    app("maria", "mark", "closed", lines("maria", "calls")[0]["id"])
    assert until(lambda: lines("ana", "list", message["contact"])[0]["call"]["stage"] == "closed", 30)


def copies():
    return open("ana/app.db", "rb").read().count(WORDS.encode())


assert copies()
assert "answer" in ask("ana", {"do": "erase", "message": message["id"]})
assert not lines("ana", "list", message["contact"])
time.sleep(3)
kill(running)
app("ana", "status", must=False)
finish(not copies(), "the erased words are not in app.db", f"it has {copies()} copies of them")
