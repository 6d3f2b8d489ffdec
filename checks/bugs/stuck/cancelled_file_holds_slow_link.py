"""A link is planned as 128 kbit/s, and is just that. Ana sends a video of 6 MB, which is saved and needs six minutes there. She cancels it, and sends a
photo of 20 KB in its place. That should arrive within a minute. In the control she sends no video."""

import contextlib
import json
import os
import socket
import threading
import time

from apps import app, lines, page, resident, send
from nodes import node, node_counts, node_status
from regions import gateway, region
from rig import BASE, CONTROL, finish, until

RATE_BPS, carried = 128_000, [0]


def carry(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(1400):
            time.sleep(8 * len(data) / RATE_BPS), sink.sendall(data)
            carried[0] += len(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def serve(server):
    while near := server.accept()[0]:
        with contextlib.suppress(OSError):
            far = socket.create_connection(("127.0.0.1", BASE + 3))
            for ends in (near, far), (far, near):
                threading.Thread(target=carry, args=ends, daemon=True).start()


threading.Thread(target=serve, args=[socket.create_server(("127.0.0.1", BASE + 10))], daemon=True).start()
region(
    gateway("quay", 0),
    gateway("isle", 1, address=f"127.0.0.1:{BASE + 10}", listen=f"127.0.0.1:{BASE + 3}"),
    f'[[link]]\nname = "sat"\na = "quay"\nb = "isle"\ncarrier = "satellite"\nrate_bps = {RATE_BPS}\n',
)
ana, ben = resident("ana", "quay"), resident("ben", "isle")
node("quay"), node("isle")
assert until(lambda: node_counts(0).get("reachable_nodes") == 2, 30)
page("ana", 0), page("ben", 1)
assert until(lambda: [lines(who, "status")[0]["gateway"] for who in ("ana", "ben")] == ["quay", "isle"], 60)
assert send("ana", ben, "I'll send you the roof")
if not CONTROL:
    open("roof.mp4", "wb").write(os.urandom(6_000_000))
    video = json.loads(app("ana", "send", "--to", ben, "--file", "roof.mp4").stdout.splitlines()[-1])
    time.sleep(3), app("ana", "cancel", video["id"])
before = carried[0]
open("roof.jpg", "wb").write(os.urandom(20_000))
done = app(
    "ana", "send", "--to", ben, "--file", "roof.jpg", "--until", "delivered", "--timeout-s", 60, must=False
)
finish(
    done.returncode == 0,
    "the small photo is delivered within 60 s",
    f"exit code {done.returncode}; Ana has {[m['state'] for m in lines('ana', 'list', ben)]}; the link has carried "
    f"{carried[0] - before} B since, and the quay's store holds {node_status(0)['node']['store']['live_bytes']} B",
)
