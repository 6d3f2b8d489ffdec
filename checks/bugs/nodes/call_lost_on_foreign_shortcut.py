"""Two gateways with a desk each are joined by Wi-Fi through a mast, and also by a direct link with another make of bundle node in it. All links are up.
Ana calls, her desk shows the call, and she closes her app. Nobody is at that desk, so after a minute the call must go on to the other one.
In the control the direct link has no such node in it."""

import os
import time

from apart import fence_shores
from apps import app, page, resident
from desks import appoint_desks, queue
from nodes import node, node_counts, node_status
from regions import gateway, link, region
from relay import Relay
from rig import BASE, CONTROL, finish, stop, until

region(
    gateway("quay", 0),
    gateway("isle", 1, x_km=6),
    gateway("mast", 2, kind="relay", apps=None),
    link("quay", "isle"),
    link("quay", "mast"),
    link("mast", "isle"),
)
appoint_desks({"dora": "quay", "eli": "isle"})
if not CONTROL:
    Relay(BASE + 14).stand_in("quay", "isle")
resident("ana", "quay")
node("quay"), node("isle")
if not os.environ.get("NO_MAST"):
    node("mast")
    assert until(
        lambda: all(
            [link["up"] for link in node_counts(i).get("links", [])] == [True, True] for i in range(3)
        ),
        30,
    )
shores = fence_shores(2)
page("dora", 0, **shores[0]), page("eli", 1, **shores[1])
anas_app = page("ana", 2, **shores[0])
time.sleep(10)
app("ana", "call", "The water is rising")
assert queue("dora") and not queue("eli")
stop(anas_app)
wait_s, start = int(os.environ.get("WAIT_S", 300)), time.monotonic()
finish(
    until(lambda: time.sleep(1) or queue("eli"), wait_s),
    f"the untaken call reaches the other desk within {wait_s} s",
    f"after {time.monotonic() - start:.0f} s that has {queue('eli')}, and the first has {queue('dora')}; "
    f"problems {[it['cause'] for i in range(2) for it in node_status(i)['problems']]}",
)
