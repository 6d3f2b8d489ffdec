"""The isle's TNC knows only plain KISS, and its plan says `kiss-ackmode`. The node calls it hung. The operator corrects the dialect, signs and
reloads. Right: texts cross, and the problem goes. It stays until a restart. (CONTROL: she restarts the node instead.)"""

import signal
import socket
import threading
import time

from apps import friends, send
from desks import attach
from islands import problems
from nodes import start_node
from regions import channel, gateway, modem, region, sign
from rig import BASE, CONTROL, finish, stop, until

server, modems = socket.create_server(("127.0.0.1", BASE + 12)), []


def carry(own: socket.socket) -> None:
    rest = b""
    while data := own.recv(4096):
        *frames, rest = (rest + data).split(b"\xc0")
        for frame in (it for it in frames if it[:1] == b"\0"):
            for other in (it for it in modems if it is not own):
                other.sendall(b"\xc0" + frame + b"\xc0")
    modems.remove(own)


def accept() -> None:
    while True:
        modems.append(server.accept()[0])
        threading.Thread(target=carry, args=[modems[-1]], daemon=True).start()


threading.Thread(target=accept, daemon=True).start()
tnc = modem(tcp=f"127.0.0.1:{BASE + 12}")
region(gateway("hall", 0) + tnc, gateway("isle", 1) + tnc, channel("hall", "isle"))
friends("hall", "isle")
nodes = [start_node("hall", 0, 60), start_node("isle", 1, 60)]
assert until(lambda: "hung" in open("isle.log").read(), 90)
text = open("cove.toml").read()
open("cove.toml", "w").write(text.replace("kiss-ackmode", "kiss"))
sign()
if CONTROL:
    stop(*nodes), start_node("hall", 0, 60), start_node("isle", 1, 60)
else:
    [it.send_signal(signal.SIGHUP) for it in nodes]
time.sleep(20)
has_crossed = (
    send("ben", "ana", "All well", "saved")
    and attach("ana", 0)
    and send("ben", "ana", "Bring water", "delivered", 45)
)
finish(
    until(lambda: not problems(1), 30),
    "no problem is listed",
    f"crossed={has_crossed}; the isle lists {problems(1)}",
)
