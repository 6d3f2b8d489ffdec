"""A link that is planned with 5% loss is cut in silence, and in that moment Ana attaches at the gateway beyond it. The radio still joins it to her home.
An emergency for her should follow her. Needs unshare, ip and nft. (CONTROL: she attaches once the cut has been noticed.)"""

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
    link("quay", "hill") + "loss = 0.05\n",
    channel("quay", "hill"),
)
ana, ben = resident("ana", "quay"), resident("ben", "quay")
node("quay"), node("hill")


def counts(i):
    return (node_status(i) or {"node": {}})["node"]


assert until(lambda: counts(0).get("reachable_nodes") == 2 and len(air.modems) == 2, 30)
phone, _ = page("ana", 0), page("ben", 1)
assert send("ben", ana, "All well", seconds=60) and send("ana", ben, "Here too", seconds=60)
time.sleep(3)
phone.terminate(), phone.wait()
keep_apps_where_they_are(0)  # Quay's Wi-Fi is out of her reach now.
wire.is_up, cut = False, time.monotonic()
if os.environ.get("CONTROL"):
    assert until(lambda: counts(1)["reachable_nodes"] == 1, 30)
page("ana", 0)
assert until(lambda: counts(1)["attached_apps"], 30)
attached = time.monotonic() - cut
assert until(lambda: counts(1)["reachable_nodes"] == 1, 30)
time.sleep(20)
assert send("ben", ana, "Leave the quay road", "saved", 20, "--emergency")
start = time.monotonic()
is_shown = until(
    lambda: any(m["text"] == "Leave the quay road" for m in lines("ana", "list", ben)) or time.sleep(1),
    int(os.environ.get("WAIT_S", 200)),
)
finish(
    is_shown,
    "the emergency is shown within 200 s",
    f"shown={bool(is_shown)} after {time.monotonic() - start:.0f} s; she attached {attached:.1f} s after the cut; hill counts {counts(1)['counts']}; "
    f"quay has {counts(0)['in_mailboxes']} in mailboxes, and problems {node_status(0)['problems']}",
)
