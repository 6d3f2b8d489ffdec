"""A gateway may open only 100 files (`ulimit -n`; 1,024 is common), and 100 residents come. Those who are attached must still have their
mail saved, whoever is turned away. (CONTROL: 50 residents come.)"""

import os
import resource
import time

from apps import app, page, resident, send
from nodes import node_status
from regions import gateway, region
from rig import CONTROL, finish, spawn, until

region(gateway("quay", 0))
ana, ben = resident("ana", "quay"), resident("ben", "quay")
crowd = [f"r{n}" for n in range(50 if CONTROL else 100)]
for who in crowd:
    resident(who, "quay")
spawn(
    "quay",
    "node",
    "cove/nodes/quay/node.toml",
    preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (100, 100)),
)
assert until(lambda: node_status(0), 10)
page("ana", 0), page("ben", 1)
assert send("ana", ben, "All well")
for who in crowd:
    spawn(who, "app", "--folder", who, "follow"), time.sleep(0.1)
time.sleep(15)
for count in range(1, 9):
    open("photo.bin", "wb").write(os.urandom(2_000_000))
    if photo := app("ana", "send", "--to", ben, "--file", "photo.bin", must=False).returncode:
        break
is_saved = send("ana", ben, "The road is open", "saved", 120)
log = open("quay.log").read()
finish(
    not photo and is_saved,
    "eight photos and a text are saved",
    f"photo {count} ended with exit {photo}; the text is saved={is_saved} after up to 120 s; the log has {log.count('cannot accept')} lines of "
    f"'cannot accept', and {[line[28:] for line in log.splitlines() if 'problem' in line][-2:]}",
)
