"""The link between two gateways drops for a moment while a 2 MB photo crosses it, so the photo starts on the radio. The link returns, and the photo is
delivered by it. The radio should then fall silent, and at the next cut a file of 600 bytes should cross it. Needs unshare, ip and nft.
(CONTROL: the link drops only after the photo has been delivered.)"""

import os
import time

import isolated  # noqa: F401
from apps import app, lines, page, resident, send
from line import keep_apps_where_they_are
from nodes import node, node_counts
from proxies import Cable
from radios import Air
from regions import channel, gateway, link, modem, region
from rig import BASE, CONTROL, finish, until

air, radio, wire = Air(BASE + 12), modem(tcp=f"127.0.0.1:{BASE + 12}"), Cable(BASE + 3, BASE + 13)
region(
    gateway("quay", 0) + radio,
    gateway("hill", 1, listen=f"127.0.0.1:{BASE + 13}") + radio,
    link("quay", "hill"),
    channel("quay", "hill"),
)
ana, ben = resident("ana", "quay"), resident("ben", "hill")
node("quay"), node("hill")


assert until(lambda: node_counts().get("reachable_nodes") == 2 and len(air.modems) == 2, 30)
page("ana", 0), page("ben", 1)
assert send("ana", ben, "All well", seconds=60) and send("ben", ana, "Here too", seconds=60)
keep_apps_where_they_are(0, 1)


def state():
    return lines("ana", "list", ben)[-1]["state"]


open("roof.bin", "wb").write(os.urandom(2_000_000)), open("list.bin", "wb").write(os.urandom(600))
wire.bytes_per_s = 125_000
app("ana", "send", "--to", ben, "--file", "roof.bin", "--until", "saved")
if CONTROL:
    assert until(lambda: state() == "delivered", 90)
wire.is_up = False
assert until(lambda: node_counts()["reachable_nodes"] == 1, 30)
until(lambda: node_counts()["radio"]["air_bytes"].get("bulk"), 15)
wire.is_up, wire.bytes_per_s = True, None
assert until(lambda: state() == "delivered" and node_counts()["store"]["bundles"] == 0, 90)
time.sleep(15)
before = air.seconds
time.sleep(40)
wasted, held = air.seconds - before, node_counts()["store"]["bundles"]
wire.is_up = False
assert until(lambda: node_counts()["reachable_nodes"] == 1, 30)
app("ana", "send", "--to", ben, "--file", "list.bin", "--until", "saved")
until(lambda: state() == "delivered" or time.sleep(1), 120)
finish(
    wasted < 5 and state() == "delivered",
    "a quiet channel once the photo is delivered, and the small file delivered within 120 s of the next cut",
    f"{wasted:.0f} s of air in 40 s, with the link up and {held} bundles at quay; the small file is {state()!r}; quay sent {node_counts()['radio']['air_bytes']}",
)
