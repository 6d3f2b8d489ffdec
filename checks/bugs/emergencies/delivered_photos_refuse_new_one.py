"""Ben's home is dead, and he shelters at a 16 MiB gateway, where he gets two photos of 2 MB. Nothing waits there then. He should be able to send a photo of
6 MB, as files may fill 55% of a store. In the control he is sent none."""

import os
import time

from apps import app, lines, page, resident, send
from nodes import node, node_counts, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, until

region(
    gateway("quay", 0),
    gateway("hill", 1, storage_mib=16),
    gateway("farm", 2),
    link("quay", "hill"),
    link("hill", "farm"),
)
ana, ben = resident("ana", "quay"), resident("ben", "farm")
node("quay"), node("hill")
assert until(lambda: node_counts(1).get("reachable_nodes") == 2, 30)
page("ana", 0), page("ben", 1)
assert until(lambda: lines("ben", "status")[0]["gateway"] == "hill", 60)
time.sleep(45)  # Until his home counts as gone.
assert send("ana", ben, "Are you safe?", "delivered", 90)
for _ in range(0 if CONTROL else 2):
    open("photo.jpg", "wb").write(os.urandom(2_000_000))
    app("ana", "send", "--to", ben, "--file", "photo.jpg", "--until", "delivered", "--timeout-s", 60)
time.sleep(10)
open("roof.jpg", "wb").write(os.urandom(6_000_000))
done = app(
    "ben", "send", "--to", ana, "--file", "roof.jpg", "--until", "delivered", "--timeout-s", 60, must=False
)
hill = node_status(1)["node"]
finish(
    done.returncode == 0,
    "his photo is delivered",
    f"exit code {done.returncode}, {done.stderr}; hill has {hill['in_mailboxes']} in mailboxes, queues {hill['queued']}, and the store {hill['store']}",
)
