"""Three gateways stand in a line: Ben's home, Ana's gateway of 4 MiB, and the shelter where he is staying. All are empty, and no node or link has a fault.
She sends him a photo of 2 MB, which goes to his home and must pass her gateway again. It should be shown or refused. In the control hers has 64 MiB."""

import os
import time

from apps import app, lines, page, resident
from nodes import node, node_counts, node_status
from proxies import move_port
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, until

region(
    gateway("isle", 0),
    gateway("quay", 1, storage_mib=64 if CONTROL else 4),
    gateway("shelter", 2),
    link("isle", "quay") + link("quay", "shelter"),
)
# His home listens for apps on another port than the plan has, so it is out of his reach.
move_port("isle", BASE + 1, BASE + 10)
ana, ben = resident("ana", "quay"), resident("ben", "isle")
node("shelter"), page("ben", 1)
assert until(lambda: lines("ben", "status")[0]["gateway"] == "shelter", 60)
node("isle"), node("quay")
assert until(lambda: node_counts(1).get("reachable_nodes") == 3, 60)
page("ana", 0)
assert until(lambda: lines("ana", "status")[0]["gateway"] == "quay", 60)
time.sleep(5)
open("roof.jpg", "wb").write(os.urandom(2_000_000))
done = app(
    "ana", "send", "--to", ben, "--file", "roof.jpg", "--until", "delivered", "--timeout-s", 90, must=False
)
finish(
    done.returncode in (0, 4),
    "the photo is delivered or refused",
    f"exit code {done.returncode}; it is {[m['state'] for m in lines('ana', 'list', ben)]}; Ben is at {lines('ben', 'status')[0]['gateway']}; "
    + "; ".join(
        f"{s['node']['name']} has queued {s['node']['queued']}, keeps {s['node']['kept_for_repair']}, drops {s['node']['drops']} and lists {s['problems']}"
        for s in map(node_status, range(2))
    ),
)
