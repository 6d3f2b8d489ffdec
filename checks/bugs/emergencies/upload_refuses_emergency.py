"""Ana's photo is still going up over weak Wi-Fi, when a neighbour's photo half fills their 16 MiB gateway. She then writes her first emergency.
It must not be refused while half of the quota is free. In the control she has sent no photo."""

import os
import socket
import threading
import time

from apps import app, lines, page, resident, send
from nodes import node_status, start_node
from regions import gateway, region
from rig import BASE, CONTROL, finish, until

region(gateway("quay", 0, storage_mib=16))
config = "cove/nodes/quay/node.toml"
text = open(config).read().replace(f":{BASE + 1}", f":{BASE + 4}")
open(config, "w").write(text)


def carry(source, sink, bytes_per_s):
    try:
        while data := source.recv(4096):
            sink.sendall(data)
            time.sleep(len(data) / bytes_per_s)
    except OSError:
        pass
    sink.close()


def wifi(server, rate):  # The first phone is Ana's, and sends 1 Mbit/s.
    while True:
        phone, gate = server.accept()[0], socket.create_connection(("127.0.0.1", BASE + 4))
        for ends in ((phone, gate, rate), (gate, phone, 1e9)):
            threading.Thread(target=carry, args=ends, daemon=True).start()
        rate = 1e9


ana, ben, cai, dee = (resident(who, "quay") for who in ("ana", "ben", "cai", "dee"))
start_node("quay", 0, within_s=10)
threading.Thread(
    target=wifi, args=[socket.create_server(("127.0.0.1", BASE + 1)), 125_000], daemon=True
).start()
page("ana", 0)
assert until(lambda: node_status(0)["node"]["attached_apps"] == 1, 10)
page("ben", 1)
assert send("ana", ben, "All well")
open("photo.bin", "wb").write(os.urandom(8_000_000))
if not CONTROL:
    app("ana", "send", "--to", dee, "--file", "photo.bin", "--until", "waiting")
    time.sleep(2)
app("cai", "send", "--to", dee, "--file", "photo.bin", "--until", "saved", must=False)  # Dee's phone is off.
done = app(
    "ana",
    "send",
    "--to",
    ben,
    "--emergency",
    "--until",
    "delivered",
    "--timeout-s",
    120,
    "The roof is off",
    must=False,
)
store, last = node_status(0)["node"]["store"], lines("ana", "list", ben)[-1]
finish(
    done.returncode == 0,
    "the emergency is delivered",
    f"exit code {done.returncode}; it is {last['state']!r} {last['refusal']}, with the store {store['live_bytes'] * 100 // store['quota_bytes']}% full",
)
