"""Ana's gateway of 16 MiB saves her video for Ben, passes it on, and is then off for two minutes. Meanwhile her app is at the next gateway, where Ben opens his and
she sees "Delivered". Back at home she writes a text, which should go: she has nothing unconfirmed, and the store holds nothing that anybody needs.
In the control her gateway is back before Ben comes."""

import os
import time

from apps import app, lines, page, resident, send
from nodes import node, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, kill, until

region(
    gateway("quay", 0, storage_mib=16),
    gateway("hall", 1),
    link("quay", "hall").replace("10_000_000", "100_000_000"),
)
resident("ana", "quay")
ben = resident("ben", "hall")
quay = node("quay")
node("hall"), page("ana", 0)


def is_at(name: str) -> bool:
    return lines("ana", "status")[0]["gateway"] == name


assert until(lambda: is_at("quay"), 60)
open("video.mp4", "wb").write(os.urandom(7_500_000))
app("ana", "send", "--to", ben, "--file", "video.mp4", "--until", "saved")
assert until(
    lambda: node_status(1)["node"]["in_mailboxes"] > 0 and node_status(0)["node"]["kept_for_repair"] > 0, 30
)
kill(quay)
assert until(lambda: is_at("hall"), 60)
if CONTROL:
    node("quay")
    assert until(lambda: is_at("quay"), 120)
page("ben", 1)
assert until(lambda: lines("ana", "list", ben)[-1]["state"] == "delivered", 60)
time.sleep(70)
if not CONTROL:
    node("quay")
assert until(lambda: is_at("quay"), 120)
time.sleep(60)
is_delivered = send("ana", ben, "We are home again")
last, status = lines("ana", "list", ben)[-1], node_status(0)["node"]
finish(
    is_delivered,
    "her text is delivered",
    f"it is {last['state']}: {last['refusal']}; quay holds {status['store']['live_bytes']} bytes, and has made {status['counts'].get('repairs_by_ip')} repairs",
)
