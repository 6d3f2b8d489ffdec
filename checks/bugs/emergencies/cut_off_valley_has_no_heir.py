"""A valley has three radio nodes, and one of them, mast, is its only way to the gateways of the region. Mast dies, and Ana, whose home it was, walks to the
farm. Ben is at the mill, one radio hop from her. His emergency should reach her. Needs unshare, ip and nft.
(CONTROL: the region has 3 gateways and not 16. They are out of reach either way.)"""

import os
import time

import isolated  # noqa: F401
from apps import lines, page, resident, send
from line import keep_apps_where_they_are
from nodes import node, node_counts, node_status
from radios import Air
from regions import channel, gateway, link, modem, region
from rig import BASE, CONTROL, finish, until

air, radio = Air(BASE + 12), modem(tcp=f"127.0.0.1:{BASE + 12}")
trunk, towns = (
    modem(channel="trunk", device="/dev/ttyUSB1"),
    [f"town{n}" for n in range(3 if CONTROL else 16)],
)
region(
    gateway("farm", 0, kind="radio") + radio,
    gateway("mill", 1, kind="radio") + radio,
    gateway("mast", 2, kind="radio") + radio + trunk,
    *(gateway(town, 10 + n, apps=None) + trunk for n, town in enumerate(towns)),
    *(link(a, b).replace("wifi", "fiber") for a, b in zip(towns, towns[1:], strict=False)),
    channel("farm", "mill", "mast"),
    channel("mast", *towns).replace('"bay"', '"trunk"'),
)
ana, ben = resident("ana", "mast"), resident("ben", "mill")


def attached(i):
    return node_counts(i).get("attached_apps")


node("farm"), page("ana", 0)
assert until(lambda: attached(0), 60)
keep_apps_where_they_are(0)
node("mill"), page("ben", 1)
assert until(lambda: attached(1) and len(air.modems) == 2, 60)
keep_apps_where_they_are(1)
assert send("ben", resident("cai", "town0"), "Is the road open?", "saved")
time.sleep(100)  # The valley finds out that mast is dead.
assert send("ben", ana, "The river is rising", "saved", 20, "--emergency")
start = time.monotonic()
is_shown = until(lambda: lines("ana", "list", ben) or time.sleep(2), int(os.environ.get("WAIT_S", 150)))
status = node_status(1)
finish(
    is_shown,
    "the emergency is shown within 150 s",
    f"shown={bool(is_shown)} after {time.monotonic() - start:.0f} s; mill counts {status['node']['counts']}, and has problems {status['problems']}",
)
