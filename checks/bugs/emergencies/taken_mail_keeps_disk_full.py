"""Ben's home is down, and he is staying at the hall, whose disk has 1 MB left. Ana, at the quay, sends him 1.2 MB of photos and texts, one at a time, and he
gets each. The hall then owes nobody anything, so it should save Eve's text. In the control his home is up. Needs unshare, mount, ip and nft."""

import atexit
import base64
import os
import subprocess
import time

import isolated  # noqa: F401
from apps import app, lines, page, resident, send
from nodes import node, node_counts, node_status
from proxies import move_port
from regions import gateway, link, region
from rig import BASE, CONTROL, TMP, finish, until

region(
    gateway("quay", 0),
    gateway("hall", 1),
    gateway("isle", 2, x_km=1.1),
    link("quay", "hall"),
    link("hall", "isle"),
)
os.mkdir(data := f"{TMP}/cove/nodes/hall/data")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "card", data], check=True)
atexit.register(subprocess.run, ["umount", "-l", data])
# His home listens for apps on another port than the plan has, so it is out of his reach.
move_port("isle", BASE + 7, BASE + 10)
ana, ben, eve, dee = (
    resident("ana", "quay"),
    resident("ben", "isle"),
    resident("eve", "hall"),
    resident("dee", "hall"),
)
node("hall"), page("ben", 1), page("eve", 2)
assert until(lambda: [lines(who, "status")[0]["gateway"] for who in ("ben", "eve")] == ["hall", "hall"], 60)
node("quay"), CONTROL and node("isle")
assert until(lambda: node_counts(0).get("reachable_nodes", 0) >= 2, 60)
page("ana", 0)
assert until(lambda: lines("ana", "status")[0]["gateway"] == "quay", 60)
# From now on the quay is out of the other phones' reach.
rule = f"tcp dport {BASE + 1} tcp flags syn reject with tcp reset"
subprocess.run(
    ["nft", f"table ip t {{ chain c {{ type filter hook output priority 0; {rule}; }}; }}"], check=True
)
# After half a minute the nodes take his home for gone.
time.sleep(40)
assert send("ana", ben, "I'll send you the house", "delivered", 90)
open("roof.jpg", "wb").write(os.urandom(100_000))
sent = 0
for n in range(100):
    what = ["--file", "roof.jpg"] if n < 6 else [base64.b64encode(os.urandom(6000)).decode()]
    if app(
        "ana", "send", "--to", ben, *what, "--until", "delivered", "--timeout-s", 20, must=False
    ).returncode:
        break
    sent += 1
is_saved = send("eve", dee, base64.b64encode(os.urandom(6000)).decode(), "saved", 25)
status = node_status(1)
finish(
    sent == 100 and is_saved,
    "all are delivered, and Eve's text is saved",
    f"{sent} of 100 are delivered; Eve's text is {lines('eve', 'list', dee)[-1]['state']}; the hall has {status['node']['in_mailboxes']} in mailboxes, queued {status['node']['queued']}, "
    f"{status['node']['store']}, counts {status['node']['counts']} and lists {status['problems']}",
)
