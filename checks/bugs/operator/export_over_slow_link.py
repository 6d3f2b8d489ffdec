"""A cut-off island's outgoing mail waits at a node behind a 256 kbit/s link, with a 5 MB photo among it. `export` at the other end must still take
the emergency and the plan, and name the node if it leaves any of its mail out."""

import os
import socket
import subprocess
import threading
import time

from apps import app, lines, resident, send
from nodes import node, node_status, start_node
from regions import gateway, link, region
from rig import BASE, CONTROL, HARBOR, finish, harbor, kill, until

RATE = 256_000
NAMES = ["school", "hall", "town"]
region(
    *(gateway(name, i) for i, name in enumerate(NAMES)),
    link("hall", "school").replace("10_000_000", str(RATE)),
    link("hall", "town").replace("wifi", "fiber"),
)


def pump(source, sink):
    try:
        while data := source.recv(2048):
            time.sleep(len(data) * 8 / RATE)
            sink.sendall(data)
    except OSError:
        pass
    source.close(), sink.close()


def slow_link(server):
    while True:
        near, far = server.accept()[0], socket.create_connection(("127.0.0.1", BASE))
        for ends in (near, far), (far, near):
            threading.Thread(target=pump, args=ends, daemon=True).start()


threading.Thread(target=slow_link, args=[socket.create_server(("127.0.0.1", BASE + 13))], daemon=True).start()
config = open("cove/nodes/hall/node.toml").read().replace(f":{BASE}", f":{BASE + 13}")
open("cove/nodes/hall/node.toml", "w").write(config)
_, _, ben = resident("ana", "school"), resident("cy", "hall"), resident("ben", "town")
island = [node("school")]
assert until(lambda: node_status(0), 10)
open("photo", "wb").write(os.urandom(50_000 if CONTROL else 5_000_000))
app("ana", "send", "--to", ben, "--file", "photo")
island += [node("hall")]
assert until(lambda: node_status(1) and node_status(1)["node"]["reachable_nodes"] == 2, 20)
assert send("cy", ben, "Trapped upstairs", "saved", 10, "--emergency")
time.sleep(45)  # The stick comes a little later.
os.mkdir("stick")
done = subprocess.run(
    [HARBOR, "export", "cove/nodes/hall/node.toml", "stick", "--to", "town"],
    capture_output=True,
    text=True,
    timeout=330,
)
files = sorted(os.listdir("stick"))
for each in island:
    kill(each)
start_node("town", 2, within_s=10)
harbor("import", "cove/nodes/town/node.toml", "stick", must=False)
is_shown = until(lambda: any(it["last"]["text"] == "Trapped upstairs" for it in lines("ben", "list")), 15)
is_named = done.returncode == 0 or "school" in done.stderr
finish(
    is_shown and is_named and any(it.endswith(".bulletins") for it in files),
    "the emergency and the plan are on the stick",
    f"the emergency is shown: {is_shown}; export exits {done.returncode}: {done.stderr} the stick has {files}",
)
