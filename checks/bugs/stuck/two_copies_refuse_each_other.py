"""Ana and Ben live at the quay. He writes to her from the hall, and turns his phone off. Both gateways have 3 MB of disk left, and hold no other mail. She sends
him a photo of 2 MB, which the hall saves, and the quay repeats after some seconds. He then comes to the farm. Every write succeeds and every link is up,
so the photo should follow him. In the control the two disks have 30 MB left. Needs unshare, mount, ip and nft."""

import atexit
import os
import subprocess
import time

import isolated  # noqa: F401
from apps import app, lines, page, resident, send
from nodes import node, node_counts, node_status
from regions import gateway, link, region
from rig import BASE, CONTROL, TMP, finish, until


def in_reach(place):
    others = ", ".join(str(BASE + 3 * i + 1) for i in range(3) if i != place)
    chain = (
        f"chain out {{ type filter hook output priority 0; tcp dport {{ {others} }} reject with tcp reset; }}"
    )
    subprocess.run(
        ["nft", f"add table ip reach; delete table ip reach; table ip reach {{ {chain}; }}"], check=True
    )


def has_photo():
    return any(m["state"] == "received" and m["file"] for m in lines("ben", "list", ana))


region(
    *[gateway(name, i) for i, name in enumerate(["quay", "hall", "farm"])],
    link("quay", "hall") + link("quay", "farm") + link("hall", "farm"),
)
size = "30m" if CONTROL else "3500k"
for name in "quay", "hall":
    os.mkdir(data := f"{TMP}/cove/nodes/{name}/data")
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "card", data], check=True)
    atexit.register(subprocess.run, ["umount", "-l", data])
ana, ben = resident("ana", "quay"), resident("ben", "quay")
node("quay"), node("hall"), node("farm")
assert until(lambda: node_counts(0).get("reachable_nodes") == 3, 60)
in_reach(1)
assert send("ben", ana, "I'm at the hall", "saved", 60)
in_reach(0)
assert until(lambda: lines("ana", "list", ben), 60)
open("roof.jpg", "wb").write(os.urandom(2_000_000))
app("ana", "send", "--to", ben, "--file", "roof.jpg", "--timeout-s", 90)
assert until(lambda: node_status(0)["node"]["counts"].get("repairs_by_ip"), 60)
time.sleep(5)
in_reach(2)
page("ben", 1)
assert until(lambda: lines("ben", "status")[0]["gateway"] == "farm", 60)
is_shown = until(lambda: has_photo() or time.sleep(2), 75)
finish(
    is_shown,
    "the saved photo is shown",
    f"shown: {bool(is_shown)}; "
    + "; ".join(
        f"{s['node']['name']} has queued {s['node']['queued']}, drops {s['node']['drops']} and lists {s['problems']}"
        for s in map(node_status, range(3))
    ),
)
