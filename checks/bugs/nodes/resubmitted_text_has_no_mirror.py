"""Ana saves a text for Ben at Quay, which is cut off. Quay loses its disk, her app submits the text again, and she leaves. The fiber returns, and the text
goes to Hill, where it waits for the daily link to Ben's home, Isle. Hill's mirror is Shed. Quay is destroyed, and over a minute later Hill loses its disk.
When Isle's link comes up, Ben must be shown the text. In the control the faults are the same, but she writes only after Quay's first loss."""

import time

from apart import at, open_at, site, start
from apps import resident
from family import received
from nodes import await_routes, node_counts
from regions import link, region
from rig import CONTROL, finish, kill, stop, until
from stores import wipe

region(
    *[
        site(name, i, x_km=km)
        for i, (name, km) in enumerate({"hill": 0, "shed": 0.1, "quay": 20, "isle": 40}.items())
    ],
    link("hill", "shed"),
    link("quay", "hill").replace("wifi", "fiber"),
    link("hill", "isle").replace("wifi", "satellite") + "every_s = 86400\nfor_s = 600\n",
)
ana, ben = resident("ana", "quay"), resident("ben", "isle")
quay = start("quay", 2)
if not CONTROL:
    at(2, "ana", "send", "--to", ben, "We have gone to the church")
kill(quay), wipe("quay")
quay, phone = start("quay", 2), open_at(2, "ana")
if CONTROL:
    at(2, "ana", "send", "--to", ben, "We have gone to the church")
assert until(lambda: node_counts(2)["store"]["bundles"], 30)
time.sleep(2)
stop(phone)

hill, _ = start("hill", 0), start("shed", 1)
await_routes(3)
assert until(lambda: node_counts(2)["kept_for_repair"] and node_counts(0)["mirror"] == "shed", 90), (
    node_counts(2)
)
time.sleep(5)
kill(quay)
time.sleep(75)
held = f"Hill had {node_counts(0)['store']['bundles']} bundles, and Shed {node_counts(1)['mirrored_bytes']} B of copies"
kill(hill), wipe("hill")
start("hill", 0), await_routes(2)
time.sleep(5)
start("isle", 3), open_at(3, "ben")
is_shown = until(lambda: time.sleep(1) or received("ben", ana), 120)
left = [node_counts(i)["store"]["bundles"] for i in (0, 1, 3)]
finish(
    is_shown,
    "the saved text outlives Hill's disk",
    f"shown={bool(is_shown)}; before the wipe {held}; the nodes now have {left} bundles",
)
