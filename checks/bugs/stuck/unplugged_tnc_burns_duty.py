"""The hall's TNC is behind a serial server, on a channel with 1% duty. The TNC is unplugged for 90 s. Meanwhile the server takes each connection,
finds no device and hangs up, as ser2net and socat do. Ana sends Ben one emergency. Nothing of it goes on the air.
Right: once the TNC is plugged in again, it arrives, and so does a text. (CONTROL: the server refuses connections for that time.)"""

import os
import socket
import threading
import time

from apart import keep_apart
from apps import friends, lines, send
from desks import attach
from nodes import node_status, start_first
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish, until

HANG_UP_S, OUT_S = float(os.environ.get("HANG_UP", 0.02)), int(os.environ.get("OUT", 90))
WORDS = "We are five on the roof of 14 Quay Street, behind Okonkwo's bakery. Grandfather needs his insulin, and the water is still rising. Ring 555 0142"
air, is_unplugged = Air(BASE + 12), threading.Event()
server, hosts = socket.create_server(("127.0.0.1", BASE + 13)), []


def serve():
    while True:
        host = server.accept()[0]
        if is_unplugged.is_set():
            time.sleep(HANG_UP_S)
            host.close()
        else:
            hosts.append(host)
            air.plug(host.fileno())
            return


threading.Thread(target=serve, daemon=True).start()
region(
    gateway("hall", 0) + modem(tcp=f"127.0.0.1:{BASE + 13}"),
    gateway("hill", 1) + modem(tcp=f"127.0.0.1:{BASE + 12}"),
    channel("hall", "hill").replace("duty = 0.1", "duty = 0.01"),
)
friends("hall", "hill")
keep_apart(hall=["ana"], hill=["ben"])
start_first("hall", "hill")
attach("ana", 0), attach("ben", 1)
assert send("ana", "ben", "All well", "delivered", 60)

is_unplugged.set()
if CONTROL:
    server.close()
else:
    threading.Thread(target=serve, daemon=True).start()
air.modems.remove(hosts[0].fileno())
hosts[0].shutdown(socket.SHUT_RDWR)
assert send("ana", "ben", WORDS, "saved", 20, "--emergency")
time.sleep(OUT_S)
is_unplugged.clear()
if CONTROL:
    server = socket.create_server(("127.0.0.1", BASE + 13))
    threading.Thread(target=serve, daemon=True).start()
assert until(lambda: len(hosts) == 2, 20)
assert send("ana", "ben", "Did you get that?", "saved")


def shown():
    return [line["text"] for line in lines("ben", "list", "ana")][1:]


has_both = until(lambda: shown() == [WORDS, "Did you get that?"] or time.sleep(2), 90)
halls = [host.fileno() for host in hosts]
sent = sum(0.04 + len(data) * 8 / 3000 for sender, data in air.frames if sender in halls)
finish(
    has_both,
    "Ben gets the emergency and the text once the TNC is back",
    f"90 s later he has {shown()}; the hall has been on the air for {sent:.1f} s of its 36 s, and its problems are {node_status(0)['problems']}",
)
