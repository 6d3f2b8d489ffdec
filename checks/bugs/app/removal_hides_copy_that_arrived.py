"""Ana writes to her group, and her Wi-Fi drops after a copy has gone up and before she hears "saved". She removes the member
who by then has read it. Right: her line still names his copy, as delivered or at least as cancelled, which "may still arrive".
(CONTROL: her Wi-Fi holds.)"""

import contextlib
import os
import socket
import threading
import time

from apps import app, lines, page, send
from commands import press
from groups import members
from nodes import start_node
from proxies import move_port
from rig import BASE, CONTROL, finish, stop, until
from villages import know, one_gateway

TEXT = "We hide at the mill. " + os.urandom(1000).hex()
quay, cards = one_gateway("ana", "ben", "cai")
know("ana", cards, "ben", "cai")
stop(quay)
move_port("quay", BASE + 1, BASE + 9)
start_node("quay", 0, 60)
for who, port in ("ana", BASE + 10), ("ben", BASE + 9), ("cai", BASE + 9):
    app(who, "--gateway", f"127.0.0.1:{port}", "card")
wifi = {"bytes_left": float("inf"), "ends": []}


def carry(source, sink, is_upward):
    """Once so many bytes have gone up, nothing more comes down."""
    with contextlib.suppress(OSError):
        while data := source.recv(4096):
            wifi["bytes_left"] -= len(data) * is_upward
            if is_upward or wifi["bytes_left"] > 0:
                sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)


def accept(server):
    while near := server.accept()[0]:
        far = socket.create_connection(("127.0.0.1", BASE + 9))
        wifi["ends"] += [near, far]
        for args in (near, far, True), (far, near, False):
            threading.Thread(target=carry, args=args, daemon=True).start()


def post(who):
    return next((it for it in lines(who, "list", "street") if it["text"] == TEXT), None)


def copies():
    return {it["to"]["name"]: it["state"] for it in post("ana")["group"]["copies"]}


threading.Thread(target=accept, args=[socket.create_server(("127.0.0.1", BASE + 10))], daemon=True).start()
page("ana", 0), page("ben", 1), page("cai", 2)
app("ana", "group", "make", "street", "ben", "cai")
assert send("ana", "street", "Hello", "delivered", 60)
time.sleep(3)
if not CONTROL:
    wifi["bytes_left"] = 1000
app("ana", "send", "--to", "street", TEXT, "--until", "waiting")
assert until(lambda: post("ben") or post("cai"), 60)
reader, other = ("cai", "ben") if post("cai") else ("ben", "cai")
assert "answer" in press("ana", "edit_group", group="street", remove=[reader])
for end in wifi["ends"]:
    with contextlib.suppress(OSError):
        end.shutdown(socket.SHUT_RDWR)
wifi["bytes_left"] = float("inf")
assert until(lambda: not members(reader) and copies()[other] == "delivered", 90)
until(lambda: reader in copies(), 15)
finish(
    reader in copies(),
    "Ana's line names the copy that the removed member has read",
    f"{reader} has the post, and her line is {post('ana')['state']} with the copies {copies()}",
)
