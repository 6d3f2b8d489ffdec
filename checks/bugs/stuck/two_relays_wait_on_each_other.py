"""Two gateways are joined through two relays of 16 MiB, with 4 Mbit/s between those. Nothing fails, and all four residents stay attached. On each side
somebody sends a video of 7 MB to each of the two on the other. That needs half a minute, so all four should be shown within 80 s, and a text should cross
after that. In the control only one side sends."""

import contextlib
import os
import socket
import threading
import time

from apps import app, lines, page, resident, send
from nodes import node, node_counts, node_status
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, until

RATE_BPS = 4_000_000


def carry(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(16_000):
            time.sleep(8 * len(data) / RATE_BPS), sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def serve(server):
    while near := server.accept()[0]:
        with contextlib.suppress(OSError):
            far = socket.create_connection(("127.0.0.1", BASE + 9))
            for ends in (near, far), (far, near):
                threading.Thread(target=carry, args=ends, daemon=True).start()


def shown():
    return sum(
        m["state"] == "received" and bool(m["file"])
        for who, to in pairs
        for m in lines(to, "list", cards[who])
    )


threading.Thread(target=serve, args=[socket.create_server(("127.0.0.1", BASE + 14))], daemon=True).start()
relay = {"kind": "relay", "apps": None, "storage_mib": 16}
region(
    gateway("quay", 0),
    gateway("isle", 1),
    gateway("ridge", 2, **relay),
    gateway("mast", 3, **relay, address=f"127.0.0.1:{BASE + 14}", listen=f"127.0.0.1:{BASE + 9}"),
    link("quay", "ridge"),
    link("isle", "mast"),
    link("ridge", "mast").replace("10_000_000", str(RATE_BPS)),
)
homes = {"ana": "quay", "ben": "isle", "cai": "quay", "dee": "isle"}
cards = {who: resident(who, home) for who, home in homes.items()}
node("quay"), node("isle"), node("ridge"), node("mast")
assert until(lambda: node_counts(0).get("reachable_nodes") == 4, 30)
for i, who in enumerate(homes):
    page(who, i)
assert until(lambda: all(lines(who, "status")[0]["gateway"] == home for who, home in homes.items()), 60)
pairs = [("ana", "ben"), ("ben", "ana"), ("ana", "dee"), ("ben", "cai")][:: 2 if CONTROL else 1]
open("roof.mp4", "wb").write(os.urandom(7_000_000))
for who, to in pairs:
    app(who, "send", "--to", cards[to], "--file", "roof.mp4")
until(lambda: time.sleep(1) or shown() == len(pairs), 80)
is_delivered = send("cai", cards["dee"], "The road is open", "delivered", 20)
stores = [node_status(i)["node"]["store"] for i in (2, 3)]
finish(
    shown() == len(pairs) and is_delivered,
    "the videos are shown, and a text is delivered",
    f"{shown()} of {len(pairs)} are shown, and delivered={is_delivered}; the relays are {[100 * it['live_bytes'] // it['quota_bytes'] for it in stores]}% full",
)
