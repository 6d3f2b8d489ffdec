"""Maria has taken Ana's call. The operator takes some other dispatcher off the list, and Ana adds words to her call. They come as a new caller's row, which a colleague can take unwarned.
Right: one row for one caller. (Control: the new plan revokes nobody.)"""

import json
import socket
import time

from apps import app, lines, page, resident
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, until


def ask(who, command):
    with socket.socket(socket.AF_UNIX) as app_socket:
        app_socket.connect(who + "/app.sock")
        app_socket.sendall(json.dumps(command).encode() + b"\n")
        return next(it for it in map(json.loads, app_socket.makefile()) if "status" not in it)["answer"]


region(gateway("hall", 0), gateway("quay", 1), link("hall", "quay"))
for name in ("maria", "tom", "leaver"):
    harbor("region", "desk", "cove.toml", name, resident(name, "hall"))
sign()
resident("ana", "quay")
node("hall"), node("quay")
assert until(lambda: node_status(0) and node_status(1), 10)
page("maria", 0), page("tom", 1), page("ana", 2)
time.sleep(3)
talk = lines("ana", "call", "--without-name", "We are on the roof at 4 Mill Lane")[0]["contact"]
app("maria", "mark", "taken", until(lambda: lines("maria", "calls"), 10)[0]["id"])
if not CONTROL:
    harbor("region", "revoke", "cove.toml", "leaver", "--desk")
sign()
app("maria", "--region", "cove/region.plan", "publish")
time.sleep(25)
app("ana", "send", "--to", talk, "The child is not breathing")
assert until(lambda: len(lines("tom", "calls")) == 2, 30)
rows = {
    part: [
        (row["name"], [call["text"] for call in row["calls"]])
        for row in ask("tom", {"do": "queue", "section": part, "skip": 0})
    ]
    for part in ("new", "taken")
}
finish(len(rows["new"] + rows["taken"]) == 1, "one row", f"the colleague's queue is {rows}")
