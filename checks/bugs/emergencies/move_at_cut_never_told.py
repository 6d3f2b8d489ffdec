"""A link that is planned with 5% loss is cut in silence, and in that moment Ana attaches at the gateway beyond it. The radio still joins it to her home.
An emergency for her should follow her. Needs unshare, ip and nft. (CONTROL: she attaches once the cut has been noticed.)"""

import os
import time

import isolated  # noqa: F401
from apps import lines, page, resident, send
from line import keep_apps_where_they_are
from nodes import node, node_counts, node_status
from proxies import Cable
from radios import Air
from regions import channel, gateway, link, modem, region
from rig import BASE, CONTROL, finish, stop, until

air, radio, wire = Air(BASE + 12), modem(tcp=f"127.0.0.1:{BASE + 12}"), Cable(BASE + 3, BASE + 13)
region(
    gateway("quay", 0) + radio,
    gateway("hill", 1, listen=f"127.0.0.1:{BASE + 13}") + radio,
    link("quay", "hill") + "loss = 0.05\n",
    channel("quay", "hill"),
)
ana, ben = resident("ana", "quay"), resident("ben", "quay")
node("quay"), node("hill")


assert until(lambda: node_counts(0).get("reachable_nodes") == 2 and len(air.modems) == 2, 30)
phone, _ = page("ana", 0), page("ben", 1)
assert send("ben", ana, "All well", seconds=60) and send("ana", ben, "Here too", seconds=60)
time.sleep(3)
stop(phone)
keep_apps_where_they_are(0)  # Quay's Wi-Fi is out of her reach now.
wire.is_up, cut = False, time.monotonic()
if CONTROL:
    assert until(lambda: node_counts(1)["reachable_nodes"] == 1, 30)
page("ana", 0)
assert until(lambda: node_counts(1)["attached_apps"], 30)
attached = time.monotonic() - cut
assert until(lambda: node_counts(1)["reachable_nodes"] == 1, 30)
time.sleep(20)
assert send("ben", ana, "Leave the quay road", "saved", 20, "--emergency")
start = time.monotonic()
is_shown = until(
    lambda: any(m["text"] == "Leave the quay road" for m in lines("ana", "list", ben)) or time.sleep(1),
    int(os.environ.get("WAIT_S", 200)),
)
finish(
    is_shown,
    "the emergency is shown within 200 s",
    f"shown={bool(is_shown)} after {time.monotonic() - start:.0f} s; she attached {attached:.1f} s after the cut; hill counts {node_counts(1)['counts']}; "
    f"quay has {node_counts(0)['in_mailboxes']} in mailboxes, and problems {node_status(0)['problems']}",
)
