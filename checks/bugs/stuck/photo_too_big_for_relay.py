"""The shortest way leads through a relay whose whole store is smaller than a photo, and a second relay has room. The photo should
go round or be refused, and not be saved and left to expire. In the control the small relay is switched off."""

import os
import time

from apps import app, lines, page, resident, send
from nodes import node, node_counts, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, until


def far(a, b):
    return link(a, b) + "delay_ms = 20\n"


region(
    gateway("quay", 0),
    gateway("mast", 1, kind="relay", storage_mib=4),
    gateway("hill", 2),
    gateway("tower", 3, kind="relay"),
    link("quay", "mast"),
    link("mast", "hill"),
    far("quay", "tower"),
    far("tower", "hill"),
)
ana, ben = resident("ana", "quay"), resident("ben", "hill")
quay, mast, hill, tower = map(node, ["quay", "mast", "hill", "tower"])
assert until(lambda: all(node_counts(i).get("reachable_nodes") == 4 for i in range(4)), 20)
page("ana", 0), page("ben", 1)
assert send("ana", ben, "All well")
if CONTROL:
    mast.kill()
open("roof.bin", "wb").write(os.urandom(5_000_000))
code = app("ana", "send", "--to", ben, "--file", "roof.bin", "--until", "saved", must=False).returncode


def state():
    return lines("ana", "list", ben)[-1]["state"]


until(lambda: code == 4 or state() == "delivered" or time.sleep(2), 300)
finish(
    code == 4 or state() == "delivered",
    "the photo is refused, or delivered within 300 s",
    f"it is {state()!r}; mast drops {(node_status(1) or {'node': {}})['node'].get('drops')}; tower counts {node_status(3)['node']['counts']}",
)
