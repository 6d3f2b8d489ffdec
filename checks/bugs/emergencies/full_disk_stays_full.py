"""A gateway's disk has less room than its quota, and fills with texts for Ben and a few for Zoe, who is away. Ben collects all of his, so nearly all
of the store is waste. The node should free that, and save again. In the control there are none for Zoe. Needs unshare, mount and ip."""

import atexit
import os
import subprocess

import isolated  # noqa: F401
from apps import app, lines, page, resident, send
from nodes import node, node_status, start_node
from regions import gateway, region
from rig import CONTROL, TMP, finish, stop, until

region(gateway("quay", 0))
os.mkdir(data := TMP + "/cove/nodes/quay/data")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "card", data], check=True)
atexit.register(subprocess.run, ["umount", "-l", data])
ana, ben, cai, zoe = (resident(who, "quay") for who in ("ana", "ben", "cai", "zoe"))
quay = start_node("quay", 0, within_s=10)
page("ana", 0), page("cai", 2)
for n in range(200):
    open("photo.jpg", "wb").write(os.urandom(200_000))
    if app("ana", "send", "--to", ben, "--file", "photo.jpg", "--timeout-s", 5, must=False).returncode:
        break
    if not CONTROL and not send("cai", zoe, f"Where are you? {n}", "saved", 5):
        break


def store():
    return node_status(0)["node"]["store"]


assert store()["failing"]
page("ben", 1)


def got():
    return sum(m["state"] == "received" for m in lines("ben", "list", ana))


assert until(lambda: got() >= n, 60), got()
is_saved = send("cai", ben, "The road is open", "saved", 120)
first = store()
if not is_saved:
    stop(quay)
    node("quay")
    is_saved = send("cai", ben, "Is it?", "saved", 90)
finish(
    is_saved,
    "a text is saved once Ben has collected his mail",
    f"saved={is_saved}; Ben has {got()} photos; the store said {first}, and at the end {store()}",
)
