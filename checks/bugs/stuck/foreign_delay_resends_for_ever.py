"""Another make of bundle node stands in a link, and hands each bundle on 9 s after it came, in order, and loses none. The plan says nothing of that delay.
Ana sends a photo of 200 KB through a relay before that link. Once it is delivered, the relay must let go of it, and stop sending it. Needs unshare, ip and nft. (CONTROL: it takes 5 s.)"""

import os
import subprocess
import time

import isolated  # noqa: F401
from apps import app, page, resident, send
from nodes import node, node_status
from regions import gateway, link, region
from relay import SlowRelay
from rig import BASE, CONTROL, finish, until


def pin_apps(*gateways):
    """The apps can reach no gateway but the ones that they are attached to, as on separate shores."""
    assert until(lambda: all(node_status(i)["app_connections"] == 1 for i in gateways), 20)
    rule = f"tcp dport {{ {', '.join(str(BASE + 3 * i + 1) for i in gateways)} }} tcp flags syn reject with tcp reset"
    subprocess.run(
        ["nft", "-f", "-"],
        input=f"table ip t {{\nchain c {{\ntype filter hook output priority 0\n{rule}\n}}\n}}\n",
        text=True,
        check=True,
    )


region(
    gateway("quay", 0),
    gateway("mast", 1, kind="relay"),
    gateway("isle", 2),
    link("quay", "mast"),
    link("mast", "isle"),
)
ana, ben = resident("ana", "quay"), resident("ben", "isle")
relay = SlowRelay(BASE + 14, delay_s=5 if CONTROL else 9)
relay.stand_in("mast", "isle")
node("quay"), node("mast"), node("isle")
assert until(lambda: node_status(0) and node_status(1) and node_status(2), 20)
page("ana", 0), page("ben", 1), pin_apps(0, 2)
assert send("ana", ben, "Can you hear me?", seconds=60)
time.sleep(5)
open("photo.bin", "wb").write(os.urandom(200_000))
app("ana", "send", "--to", ben, "--until", "delivered", "--timeout-s", 90, "--file", "photo.bin")


def kept():
    return node_status(1)["node"]["store"]["live_bytes"]


until(lambda: time.sleep(1) or kept() < 100_000, 90)
finish(
    kept() < 100_000,
    "the relay lets go within 90 s of the receipt",
    f"it keeps {kept()} B, and these went in: {[size for _, _, size in relay.sizes if size > 9999]}; it counts {node_status(1)['node']['counts']}",
)
