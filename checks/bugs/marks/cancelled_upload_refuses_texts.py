"""On a Wi-Fi of 500 kbit/s, Ana begins to send a video of 7 MB to an empty gateway of 16 MiB, and cancels it after 3 s. She then writes three texts to Ben,
whose phone is off. None should be refused, as the store holds nothing. In the control she sends no video."""

import contextlib
import json
import os
import socket
import threading
import time

from rig import BASE, app, finish, gateway, lines, node, node_status, page, region, resident, until

RATE_BPS = 500_000


def carry(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(1400):
            time.sleep(8 * len(data) / RATE_BPS), sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def serve(server, port):
    while near := server.accept()[0]:
        with contextlib.suppress(OSError):
            far = socket.create_connection(("127.0.0.1", port))
            for ends in (near, far), (far, near):
                threading.Thread(target=carry, args=ends, daemon=True).start()


region(gateway("quay", 0, storage_mib=16))
config = open("cove/nodes/quay/node.toml").read()
open("cove/nodes/quay/node.toml", "w").write(config.replace(f":{BASE + 1}", f":{BASE + 10}"))
threading.Thread(
    target=serve, args=[socket.create_server(("127.0.0.1", BASE + 1)), BASE + 10], daemon=True
).start()
ana, ben = resident("ana", "quay"), resident("ben", "quay")
node("quay")
assert until(lambda: node_status(0), 30)
page("ana", 0)
assert until(lambda: lines("ana", "status")[0]["gateway"], 30)
if not os.environ.get("CONTROL"):
    open("roof.mp4", "wb").write(os.urandom(7_000_000))
    video = json.loads(
        app("ana", "send", "--to", ben, "--file", "roof.mp4", "--until", "waiting").stdout.splitlines()[-1]
    )
    time.sleep(3), app("ana", "cancel", video["id"])
codes = [
    app("ana", "send", "--to", ben, text, must=False).returncode
    for text in ("Never mind", "We are fine", "The road is open")
]
finish(
    codes == [0, 0, 0],
    "all three texts are saved",
    f"exit codes {codes}, the last with {lines('ana', 'list', ben)[-1]['refusal']}; the store holds {node_status(0)['node']['store']['live_bytes']} B",
)
