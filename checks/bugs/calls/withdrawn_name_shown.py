"""Ana lets desks have her name, and later takes that back while one dispatcher is off shift. She then calls without her name.
That dispatcher comes back, and sees her name on the call. Right: no name. (Control: they were on shift throughout.)"""

import json
import socket
import time

from apps import app, lines, page, resident
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, stop, until


def ask(who, command):
    with socket.socket(socket.AF_UNIX) as app_socket:
        app_socket.connect(who + "/app.sock")
        app_socket.sendall(json.dumps(command).encode() + b"\n")
        assert "answer" in next(it for it in map(json.loads, app_socket.makefile()) if "status" not in it)


region(gateway("hall", 0), gateway("quay", 1), link("hall", "quay"))
for name in ("maria", "tom"):
    harbor("region", "desk", "cove.toml", name, resident(name, "hall"))
sign()
resident("ana", "quay")
node("hall"), node("quay")
assert until(lambda: node_status(0) and node_status(1), 10)
page("maria", 0)
tom = page("tom", 1)
time.sleep(4)
page("ana", 2)
ask("ana", {"do": "share_name", "is_shared": True})  # The box in Settings.
time.sleep(6)
if not CONTROL:
    stop(tom)
ask("ana", {"do": "share_name", "is_shared": False})
time.sleep(6)
app("ana", "call", "--without-name", "My neighbour is hitting his wife")
time.sleep(2)
if not CONTROL:
    page("tom", 3)
assert until(lambda: lines("tom", "calls"), 60)
time.sleep(10)
names = {
    who: [(call["call"]["name"], lines(who, "list")[0]["name"]) for call in lines(who, "calls")]
    for who in ("maria", "tom")
}
finish(
    "ana" not in str(names), "neither dispatcher sees a name", f"the call's name and the row's are {names}"
)
