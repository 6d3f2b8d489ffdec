"""Ben has one device. Its Wi-Fi stalls as it attaches, so the app dials again, and the first connection's last bytes arrive 15 s late.
The app must go on getting mail, and not claim that another device has the identity. (CONTROL: those bytes never arrive.)"""

import socket
import threading
import time

from apps import app, friends, lines, page, send
from nodes import start_node
from regions import gateway, region
from rig import BASE, CONTROL, finish, kill, until

region(gateway("quay", 0))
path = "cove/nodes/quay/node.toml"
config = open(path).read()
open(path, "w").write(config.replace(f":{BASE + 1}", f":{BASE + 14}"))
stalls = []


def carry(source, sink, stalls_at):
    """Passes bytes on in order. The app's attachment is its first write of over 100 bytes after the handshakes."""
    try:
        for n in range(1 << 30):
            if not (data := source.recv(65536)):
                return sink.shutdown(socket.SHUT_WR)
            if stalls_at and n >= 2 and len(data) > 100:
                stalls_at = None
                time.sleep(9999 if CONTROL else 15)
            sink.sendall(data)
    except OSError:
        pass


def accept(server):
    while near := server.accept()[0]:
        far = socket.create_connection(("127.0.0.1", BASE + 14))
        threading.Thread(target=carry, args=[near, far, stalls and stalls.pop()], daemon=True).start()
        threading.Thread(target=carry, args=[far, near, None], daemon=True).start()


ana, ben = friends("quay", "quay")
start_node("quay", 0, within_s=10)
threading.Thread(target=accept, args=[socket.create_server(("127.0.0.1", BASE + 1))], daemon=True).start()
page("ana", 0)
assert until(lambda: app("ana", "status", must=False).returncode == 0, 10)
stalls.append(True)
first = page("ben", 1)
time.sleep(25)
is_delivered = send("ana", "ben", "The roof is off", "delivered", 40, "--emergency")
says = lines("ben", "status")[0]["network"]["text"]
kill(first), page("ben", 2)
time.sleep(5)
finish(
    is_delivered,
    "Ben's only device gets the emergency",
    f"delivered within 40 s: {is_delivered}; his app says {says!r}; after a restart it has {len(lines('ben', 'list', 'ana'))} messages",
)
