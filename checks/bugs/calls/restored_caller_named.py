"""Ana backs up while desks do not have her name, and later gives it to them. She restores that backup, and calls without her name.
The desk shows her name. Right: no name. (Control: she never gave it.)"""

import json
import socket
import time

from apps import app, lines, page, resident
from nodes import start_node
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor, kill


def ask(who, command):
    with socket.socket(socket.AF_UNIX) as app_socket:
        app_socket.connect(who + "/app.sock")
        app_socket.sendall(json.dumps(command).encode() + b"\n")
        assert "answer" in next(it for it in map(json.loads, app_socket.makefile()) if "status" not in it)


region(gateway("hall", 0))
harbor("region", "desk", "cove.toml", "maria", resident("maria", "hall")), sign()
resident("ana", "hall")
start_node("hall", 0, within_s=10)
page("maria", 0)
time.sleep(3)
ana = page("ana", 1)
time.sleep(4)
app("ana", "backup", "ana.backup", input="correct horse\n")
ask("ana", {"do": "share_name", "is_shared": not CONTROL})
time.sleep(4)
kill(ana)
app("new", "restore", "ana.backup", input="correct horse\n")
page("new", 2)
time.sleep(10)
app("new", "call", "--without-name", "My neighbour is hitting his wife")
names = [call["call"]["name"] for call in lines("maria", "calls")]
finish(names == [None], "no name", names)
