"""A gateway's store is 43% full, and Ana has three photos there for a friend whose phone is off. She writes twelve short
emergencies. None may be refused while over half of the quota is free. In the control she has sent no photos."""

import os

from apps import app, page, resident
from nodes import node_status, start_node
from regions import gateway, region
from rig import CONTROL, finish

region(gateway("quay", 0))
ana, ben, cai, dee, eve = (resident(who, "quay") for who in ("ana", "ben", "cai", "dee", "eve"))
start_node("quay", 0, within_s=10)
page("ana", 0), page("ben", 1)
for who, to, size in (
    [("cai", dee, 6_500_000)] * 3
    + [("eve" if CONTROL else "ana", dee, 2_400_000)] * 3
    + [("ben", dee, 2_400_000)]
):
    open("photo.bin", "wb").write(os.urandom(size))
    app(who, "send", "--to", to, "--file", "photo.bin", "--until", "saved")
sends = [
    app("ana", "send", "--to", ben, "--emergency", "--until", "delivered", f"Help {n}", must=False)
    for n in range(12)
]
codes, store = [it.returncode for it in sends], node_status(0)["node"]["store"]
finish(
    not any(codes),
    "all twelve are delivered",
    f"exit codes {codes} with the store {store['live_bytes'] * 100 // store['quota_bytes']}% full: {sends[-1].stderr}",
)
