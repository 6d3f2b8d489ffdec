"""Ana's home, isle, has a link to pier and a satellite pass once a day, in 20 hours. Pier dies. Another gateway, hall, is in her reach and has a
staffed desk. She calls. Her app counts isle as connected and stays, so the call waits for tomorrow. Right: it moves, and the desk shows the call.
Needs nftables. (CONTROL: isle has no satellite.)"""

import subprocess
import time

from apps import app, lines, page, resident
from nodes import node, node_counts, node_status
from regions import gateway, link, region, sign
from rig import BASE, CONTROL, finish, harbor, kill, until

daily = (
    link("isle", "hall").replace('"wifi"', '"satellite"')
    + f"every_s = 86400\nfor_s = 600\noffset_s = {(int(time.time()) + 20 * 3600) % 86400}\n"
)
region(
    gateway("isle", 0),
    gateway("pier", 1),
    gateway("hall", 2),
    gateway("hill", 3),
    link("isle", "pier"),
    link("pier", "hall"),
    link("hall", "hill"),
    "" if CONTROL else daily,
)
harbor("region", "desk", "cove.toml", "Maria", resident("maria", "hall"))
sign()
app("maria", "--region", "cove/region.plan", "card"), resident("ana", "isle")
# With pier gone, these ports serve only the satellite, which is below the horizon.
ports = f"{{ {BASE}, {BASE + 6} }}"
node("isle"), node("hall"), node("hill")
pier = node("pier")
assert until(lambda: all(node_counts(i).get("reachable_nodes") == 4 for i in (0, 2)), 60)
page("maria", 0), page("ana", 1)
assert until(lambda: lines("ana", "status")[0]["gateway"] == "isle", 60)
kill(pier)
subprocess.run(
    [
        "nft",
        "add table inet cut; add chain inet cut in { type filter hook input priority 0; }; "
        f"add rule inet cut in tcp dport {ports} drop; add rule inet cut in tcp sport {ports} drop",
    ],
    check=True,
)
assert until(lambda: node_status(0)["node"]["reachable_nodes"] == 1, 60)
[call] = lines("ana", "call", "--timeout-s", 150, "The water is in the house")
[status] = lines("ana", "status")
finish(
    call["call"]["stage"] == "shown",
    "the desk in her reach shows the call within 150 s",
    f"it is {call['call']['stage']}, and her app is at {status['gateway']}: {status['network']}",
)
