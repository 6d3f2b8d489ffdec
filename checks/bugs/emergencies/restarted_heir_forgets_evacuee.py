"""Home is dead, and Ana shelters at hill. Her heir, shed, has heard that by link, and her mail arrives. The link is cut, which leaves the radio, and her mail
still arrives. Then shed restarts with its disk whole. An emergency for her should arrive as before. Needs unshare, ip and nft. (CONTROL: no restart.)"""

import os
import subprocess
import sys

if not os.environ.get("HR_ISOLATED"):
    os.execvpe("unshare", ["unshare", "-rn", sys.executable, *sys.argv], {**os.environ, "HR_ISOLATED": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
import json
import socket
import threading
import time

from rig import (
    BASE,
    Air,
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


air, radio, wire = Air(BASE + 12), modem(tcp=f"127.0.0.1:{BASE + 12}"), Wire(BASE + 6, BASE + 13)
region(
    gateway("quay", 0),
    gateway("shed", 1) + radio,
    gateway("hill", 2, listen=f"127.0.0.1:{BASE + 13}") + radio,
    link("shed", "quay"),
    link("shed", "hill").replace("wifi", "fiber"),
    channel("shed", "hill"),
)
ana, ben, cai = resident("ana", "quay"), resident("ben", "shed"), resident("cai", "shed")
dee = resident("dee", "hill")
hill, shed = node("hill"), node("shed")


def counts(i):
    return (node_status(i) or {"node": {}})["node"]


assert until(lambda: counts(1).get("reachable_nodes") == 2 and len(air.modems) == 2, 30)
time.sleep(45)  # Quay never starts, and now counts as gone.
keep_apps_where_they_are(1)
page("ana", 0)
assert until(lambda: counts(2).get("attached_apps"), 60)
subprocess.run(["nft", "flush", "ruleset"], check=True), keep_apps_where_they_are(2)
phone = page("ben", 1)
assert send("ben", ana, "Are you safe?", seconds=120)
time.sleep(10)
wire.is_up = False
assert until(lambda: counts(1)["reachable_nodes"] == 1, 30)
assert send("ben", ana, "The fiber is cut", seconds=90)
if not os.environ.get("CONTROL"):
    shed.terminate(), shed.wait(), time.sleep(5), node("shed")
page("cai", 2)
assert until(lambda: send("cai", dee, "Does the radio work?", "saved", 5), 30)
assert until(lambda: counts(2)["in_mailboxes"], 60)
assert send("cai", ana, "Leave the quay road", "saved", 30, "--emergency")
start = time.monotonic()
is_shown = until(
    lambda: "Leave the quay road" in json.dumps(lines("ana", "list")) or time.sleep(1),
    int(os.environ.get("WAIT_S", 120)),
)
finish(
    is_shown,
    "the emergency is shown within 120 s",
    f"shown={bool(is_shown)} after {time.monotonic() - start:.0f} s; shed has {counts(1)['in_mailboxes']} in mailboxes, counts {counts(1)['counts']}, and problems {node_status(1)['problems']}",
)
