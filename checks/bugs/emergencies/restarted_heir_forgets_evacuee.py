"""Home is dead, and Ana shelters at hill. Her heir, shed, has heard that by link, and her mail arrives. The link is cut, which leaves the radio, and her mail
still arrives. Then shed restarts with its disk whole. An emergency for her should arrive as before. Needs unshare, ip and nft. (CONTROL: no restart.)"""

import json
import os
import subprocess
import time

import isolated  # noqa: F401
from apps import lines, page, resident, send
from line import keep_apps_where_they_are
from nodes import node, node_counts, node_status
from proxies import Cable
from radios import Air
from regions import channel, gateway, link, modem, region
from rig import BASE, CONTROL, finish, stop, until

air, radio, wire = Air(BASE + 12), modem(tcp=f"127.0.0.1:{BASE + 12}"), Cable(BASE + 6, BASE + 13)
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


assert until(lambda: node_counts(1).get("reachable_nodes") == 2 and len(air.modems) == 2, 30)
time.sleep(45)  # Quay never starts, and now counts as gone.
keep_apps_where_they_are(1)
page("ana", 0)
assert until(lambda: node_counts(2).get("attached_apps"), 60)
subprocess.run(["nft", "flush", "ruleset"], check=True), keep_apps_where_they_are(2)
phone = page("ben", 1)
assert send("ben", ana, "Are you safe?", seconds=120)
time.sleep(10)
wire.is_up = False
assert until(lambda: node_counts(1)["reachable_nodes"] == 1, 30)
assert send("ben", ana, "The fiber is cut", seconds=90)
if not CONTROL:
    stop(shed), time.sleep(5), node("shed")
page("cai", 2)
assert until(lambda: send("cai", dee, "Does the radio work?", "saved", 5), 30)
assert until(lambda: node_counts(2)["in_mailboxes"], 60)
assert send("cai", ana, "Leave the quay road", "saved", 30, "--emergency")
start = time.monotonic()
is_shown = until(
    lambda: "Leave the quay road" in json.dumps(lines("ana", "list")) or time.sleep(1),
    int(os.environ.get("WAIT_S", 120)),
)
finish(
    is_shown,
    "the emergency is shown within 120 s",
    f"shown={bool(is_shown)} after {time.monotonic() - start:.0f} s; shed has {node_counts(1)['in_mailboxes']} in mailboxes, counts {node_counts(1)['counts']}, and problems {node_status(1)['problems']}",
)
