"""Ben has one device. Its Wi-Fi drops every packet for 8.5 s, from the moment that the app proves its key, and TCP does the rest.
The app must get mail afterwards. Needs unshare, ip and nft. (CONTROL: the Wi-Fi is out for 4 s.)"""

import subprocess
import time

import isolated  # noqa: F401
from apps import friends, lines, page, send
from nodes import start_node
from regions import gateway, region
from rig import BASE, CONTROL, finish

region(gateway("quay", 0))
ana, ben = friends("quay", "quay")
start_node("quay", 0, within_s=10)
# The proof is the app's first packet of 160 to 200 bytes. Its request for the WebSocket is longer.
subprocess.run(
    ["nft", "-f", "-"],
    check=True,
    text=True,
    input=f"""table ip wifi {{
    set once {{ type ipv4_addr; flags dynamic; }}
    set out {{ type ipv4_addr; flags dynamic, timeout; timeout {4000 if CONTROL else 8500}ms; }}
    chain air {{
        type filter hook input priority 0;
        tcp dport {BASE + 1} ip length 160-200 ip saddr != @once add @once {{ ip saddr }} add @out {{ ip saddr }}
        tcp dport {BASE + 1} ip saddr @out drop
        tcp sport {BASE + 1} ip saddr @out drop
    }}
}}""",
)
page("ben", 1)
time.sleep(30)
page("ana", 0)
is_delivered = send("ana", "ben", "The roof is off", "delivered", 40, "--emergency")
finish(
    is_delivered,
    "Ben's only device gets the emergency",
    f"delivered within 40 s: {is_delivered}; his app says {lines('ben', 'status')[0]['network']['text']!r}",
)
