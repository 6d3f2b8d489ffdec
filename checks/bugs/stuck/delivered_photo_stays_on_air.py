"""The link between two gateways drops for a moment while a 2 MB photo crosses it, so the photo starts on the radio. The link returns, and the photo is
delivered by it. The radio should then fall silent, and at the next cut a file of 600 bytes should cross it. Needs unshare, ip and nft.
(CONTROL: the link drops only after the photo has been delivered.)"""

import os
import subprocess
import sys

if not os.environ.get("HR_ISOLATED"):
    os.execvpe("unshare", ["unshare", "-rn", sys.executable, *sys.argv], {**os.environ, "HR_ISOLATED": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
import socket
import threading
import time

from rig import (
    BASE,
    Air,
    app,
    channel,
    finish,
    gateway,
    lines,
    link,
    modem,
    node,
    node_status,
    page,
    region,
    resident,
    send,
    until,
)


class Wire:
    """Stands in a link. It has a rate, and can be cut in silence."""

    def __init__(self, port, far):
        self.far, self.is_up, self.bytes_per_s, self.bytes = far, True, None, 0
        threading.Thread(
            target=self.accept, args=[socket.create_server(("127.0.0.1", port))], daemon=True
        ).start()

    def accept(self, server):
        while near := server.accept()[0]:
            far = socket.socket()
            if not self.is_up or far.connect_ex(("127.0.0.1", self.far)):
                near.close(), far.close()
                continue
            for ends in [(near, far), (far, near)]:
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, sink):
        try:
            while data := source.recv(8192):
                time.sleep(len(data) / self.bytes_per_s if self.bytes_per_s else 0)
                if self.is_up:
                    sink.sendall(data)
                    self.bytes += len(data)
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def keep_apps_where_they_are(*gateways):
    ports = ", ".join(str(BASE + 3 * i + 1) for i in gateways)
    rule = f"tcp dport {{ {ports} }} tcp flags syn reject with tcp reset"
    subprocess.run(
        ["nft", "-f", "-"],
        input=f"table ip t {{\nchain c {{\ntype filter hook output priority 0\n{rule}\n}}\n}}\n",
        text=True,
        check=True,
    )


air, radio, wire = Air(BASE + 12), modem(tcp=f"127.0.0.1:{BASE + 12}"), Wire(BASE + 3, BASE + 13)
region(
    gateway("quay", 0) + radio,
    gateway("hill", 1, listen=f"127.0.0.1:{BASE + 13}") + radio,
    link("quay", "hill"),
    channel("quay", "hill"),
)
ana, ben = resident("ana", "quay"), resident("ben", "hill")
node("quay"), node("hill")


def counts(i=0):
    return (node_status(i) or {"node": {}})["node"]


assert until(lambda: counts().get("reachable_nodes") == 2 and len(air.modems) == 2, 30)
page("ana", 0), page("ben", 1)
assert send("ana", ben, "All well", seconds=60) and send("ben", ana, "Here too", seconds=60)
keep_apps_where_they_are(0, 1)


def state():
    return lines("ana", "list", ben)[-1]["state"]


open("roof.bin", "wb").write(os.urandom(2_000_000)), open("list.bin", "wb").write(os.urandom(600))
wire.bytes_per_s = 125_000
app("ana", "send", "--to", ben, "--file", "roof.bin", "--until", "saved")
if os.environ.get("CONTROL"):
    assert until(lambda: state() == "delivered", 90)
wire.is_up = False
assert until(lambda: counts()["reachable_nodes"] == 1, 30)
until(lambda: counts()["radio"]["air_bytes"].get("bulk"), 15)
wire.is_up, wire.bytes_per_s = True, None
assert until(lambda: state() == "delivered" and counts()["store"]["bundles"] == 0, 90)
time.sleep(15)
before = air.seconds
time.sleep(40)
wasted, held = air.seconds - before, counts()["store"]["bundles"]
wire.is_up = False
assert until(lambda: counts()["reachable_nodes"] == 1, 30)
app("ana", "send", "--to", ben, "--file", "list.bin", "--until", "saved")
until(lambda: state() == "delivered" or time.sleep(1), 120)
finish(
    wasted < 5 and state() == "delivered",
    "a quiet channel once the photo is delivered, and the small file delivered within 120 s of the next cut",
    f"{wasted:.0f} s of air in 40 s, with the link up and {held} bundles at quay; the small file is {state()!r}; quay sent {counts()['radio']['air_bytes']}",
)
