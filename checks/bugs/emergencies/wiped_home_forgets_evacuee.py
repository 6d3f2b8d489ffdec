"""Ana stays at a shelter that only radio reaches, with her app open, and her mail follows her there. Her home, quay, gets a new card.
Ben's next emergency should still be shown in seconds. Hill, which Wi-Fi joins to quay, stays up. In the control quay restarts with its card."""

import os
import shutil
import time

from apps import app, friends, lines, page, resident, send
from nodes import node, node_counts, node_status, start_node
from radios import Air
from regions import channel, gateway, link, modem, region
from rig import BASE, CONTROL, finish, kill, until

air, tnc = Air(BASE + 14), modem(tcp=f"127.0.0.1:{BASE + 14}")
region(
    gateway("quay", 0, apps=None),
    tnc,
    gateway("hill", 1),
    tnc,
    gateway("shelter", 2, x_km=9),
    tnc,
    link("quay", "hill"),
    channel("quay", "hill", "shelter").replace("duty = 0.1", "duty = 1.0"),
)
text = (
    open(path := "cove/nodes/quay/node.toml").read().replace(":4557", f":{BASE + 1}")
)  # Her phone can't reach it.
open(path, "w").write(text)
ana, ben = friends("quay", "hill")
start_node("shelter", 2, within_s=10)
page("ana", 0)
assert until(lambda: lines("ana", "status")[0]["gateway"] == "shelter", 60)
quay, _ = node("quay"), node("hill")
assert until(lambda: node_status(0) and node_status(1), 10)
cy = resident(
    "cy", "hill"
)  # Her answer tells him where she is, so it is not Ben who makes sure that the network knows.
page("cy", 2), page("ben", 1), app("cy", "add", ana)
assert send("cy", "ana", "Did you get there?", seconds=180)
assert lines("ana", "status")[0]["gateway"] == "shelter" and lines("ben", "status")[0]["gateway"] == "hill"
time.sleep(10)
kill(quay)
if not CONTROL:
    shutil.rmtree("cove/nodes/quay/data")
time.sleep(20)
node("quay")
assert until(lambda: node_counts(0).get("reachable_nodes") == 2, 30)
time.sleep(30)
start, spent, patience_s = time.monotonic(), air.seconds, int(os.environ.get("PATIENCE_S", 180))
assert send("ben", "ana", "Mum has fallen, where are her pills?", "saved", 20, "--emergency")
is_shown = until(
    lambda: any(m["is_emergency"] for m in lines("ana", "list", "ben")) or time.sleep(1), patience_s
)
finish(
    is_shown,
    f"Ben's emergency is shown within {patience_s} s",
    f"shown={bool(is_shown)} after {time.monotonic() - start:.0f} s, in which the channel was busy for {air.seconds - spent:.0f} s; "
    f"quay holds {node_status(0)['node']['in_mailboxes']} in mailboxes; her app is at {lines('ana', 'status')[0]['gateway']}",
)
