"""Ben's home is a gateway of 4 MiB. He is staying at one of 64 MiB, where Ana lives, and the link between the two is up. Ana sends him a photo of 5 MB.
It should be shown or refused. In the control his home has 64 MiB too."""

import os
import time

from apps import app, lines, page, resident
from nodes import node, node_counts, node_status
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, until

# His home listens for apps on another port than the plan has, so it is out of his reach.
region(gateway("hall", 0), gateway("isle", 1, storage_mib=64 if CONTROL else 4), link("hall", "isle"))
config = open("cove/nodes/isle/node.toml").read()
open("cove/nodes/isle/node.toml", "w").write(config.replace(f":{BASE + 4}", f":{BASE + 10}"))
ana, ben = resident("ana", "hall"), resident("ben", "isle")
node("hall"), node("isle")
assert until(lambda: node_counts(0).get("reachable_nodes") == 2, 30)
page("ana", 0), page("ben", 1)
assert until(lambda: lines("ben", "status")[0]["gateway"] == "hall", 60)
time.sleep(5)
open("roof.jpg", "wb").write(os.urandom(5_000_000))
done = app(
    "ana", "send", "--to", ben, "--file", "roof.jpg", "--until", "delivered", "--timeout-s", 90, must=False
)
finish(
    done.returncode in (0, 4),
    "the photo is delivered or refused",
    f"exit code {done.returncode}; it is {[m['state'] for m in lines('ana', 'list', ben)]}; Ben is at "
    f"{lines('ben', 'status')[0]['gateway']}; his home drops {node_status(1)['node']['drops']}; problems {node_status(0)['problems']}",
)
