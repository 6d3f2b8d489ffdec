"""Ben's home is a gateway of 4 MiB, which holds a video of 2 MB for someone whose phone is off. He is staying at one of 64 MiB, where Ana lives, and the link
between the two is up. Ana sends him a photo of 2 MB. It should be shown or refused. In the control his home holds no video."""

import os
import time

from apps import app, lines, page, resident
from nodes import node, node_counts, node_status, start_node
from proxies import move_port
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, stop, until

region(gateway("hall", 0), gateway("isle", 1, storage_mib=4), link("hall", "isle"))
ana, ben, dee = resident("ana", "hall"), resident("ben", "isle"), resident("dee", "isle")
resident("eve", "isle")
for name in "roof.jpg", "flood.mp4":
    open(name, "wb").write(os.urandom(2_000_000))
isle = start_node("isle", 1, within_s=60)
CONTROL or app("eve", "send", "--to", dee, "--file", "flood.mp4", "--timeout-s", 90)
stop(isle)
# His home now listens for apps on another port than the plan has, so it is out of his reach.
move_port("isle", BASE + 4, BASE + 10)
node("hall"), node("isle")
assert until(lambda: node_counts(0).get("reachable_nodes") == 2, 60)
page("ana", 0), page("ben", 1)
assert until(lambda: lines("ben", "status")[0]["gateway"] == "hall", 60)
time.sleep(5)
done = app(
    "ana", "send", "--to", ben, "--file", "roof.jpg", "--until", "delivered", "--timeout-s", 90, must=False
)
finish(
    done.returncode in (0, 4),
    "the photo is delivered or refused",
    f"exit code {done.returncode}; it is {[m['state'] for m in lines('ana', 'list', ben)]}; Ben is at "
    f"{lines('ben', 'status')[0]['gateway']}; his home drops {node_status(1)['node']['drops']}; problems {node_status(0)['problems']}",
)
