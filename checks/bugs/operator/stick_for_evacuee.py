"""Ana has fled from the cut-off isle to town, and a stick has told her home so. Mail that waits for her on the isle must then go on a stick for town."""

import socket
import tempfile
import threading
import time

from apps import lines, resident, send
from nodes import node, node_status
from regions import gateway
from rig import BASE, CONTROL, TMP, finish, harbor, until

NAMES = ["town", "isle"]
open("cove.toml", "w").write('name = "cove"\n' + gateway("town", 0) + gateway("isle", 1))
harbor("region", "keys", "cove.toml", "cove")
harbor("region", "sign", "cove.toml", "cove", "--allow-unreachable")
ana, ben = resident("ana", "town" if CONTROL else "isle"), resident("ben", "isle")
here = [None]


def wifi(i):
    """A gateway's Wi-Fi, which only an app on that side of the water can join."""

    def pump(source, sink):
        try:
            while data := source.recv(65536):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    def serve(server):
        while True:
            near = server.accept()[0]
            if here[0] != NAMES[i]:
                near.close()
                continue
            far = socket.create_connection(("127.0.0.1", BASE + 10 + i))
            for ends in (near, far), (far, near):
                threading.Thread(target=pump, args=ends, daemon=True).start()

    path = f"cove/nodes/{NAMES[i]}/node.toml"
    text = open(path).read().replace(f":{BASE + 3 * i + 1}", f":{BASE + 10 + i}")
    open(path, "w").write(text)
    threading.Thread(
        target=serve, args=[socket.create_server(("127.0.0.1", BASE + 3 * i + 1))], daemon=True
    ).start()


def at(place, who):
    here[0] = place
    return who


def carry(source, to):
    stick = tempfile.mkdtemp(dir=TMP)
    out = harbor("export", f"cove/nodes/{source}/node.toml", stick, "--to", to, "--all").stdout
    harbor("import", f"cove/nodes/{to}/node.toml", stick)
    time.sleep(3)
    return out.strip()


def received(who, peer):
    return [it["text"] for it in lines(who, "list", peer) if it["state"] == "received"]


wifi(0), wifi(1), node("town"), node("isle")
assert until(lambda: node_status(0) and node_status(1), 10)
assert send(at("isle", "ben"), ana, "Where are you?", "saved", 30)
assert send(at("town", "ana"), ben, "I am at the shelter in town", "saved", 30)
time.sleep(40)
carry("town", "isle")
assert until(lambda: received(at("isle", "ben"), ana), 20)
assert send(at("isle", "ben"), ana, "Mum is hurt", "saved", 30, "--emergency")
said = []
for _trip in range(3):
    time.sleep(40)
    said.append(carry("isle", "town"))
    until(lambda: len(received(at("town", "ana"), ben)) == 2, 5)
    if len(shown := received(at("town", "ana"), ben)) == 2:
        break
    carry("town", "isle")
    received(at("isle", "ben"), ana)
finish(
    len(shown) == 2,
    "Ana is shown both of Ben's texts within three round trips of the stick",
    f"{shown}; the exports said {said}; in the isle's mailboxes: {node_status(1)['node']['in_mailboxes']}, its problems: {node_status(1)['problems']}",
)
