"""The watch asks the hall, which has the only desk. The hall dies. That leaves the tower alone, and three gateways that still hear each other.
The tower happens to answer the watch first. Ana then calls at one of the three, and her call is stuck there.
Right: the watch shows the stuck call within 75 s. (Control: one of the three answers first.) Needs chromium."""

import re
import signal
import time

from apps import app, page, resident
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, until
from watching import open_watch

NAMES = ["hall", "tower", "quay", "school", "clinic"]
region(
    *[gateway(name, i) for i, name in enumerate(NAMES)],
    link("hall", "tower"),
    link("hall", "quay"),
    link("quay", "school"),
    link("school", "clinic"),
)
harbor("region", "desk", "cove.toml", "Maria", resident("maria", "hall"))
sign()
resident("ana", "quay")
nodes = {name: node(name) for name in NAMES}
assert until(lambda: harbor("watch", "cove", "--once", must=False).returncode == 0, 90)
page("ana", 0)
watch = open_watch()
assert until(lambda: "clinic" in watch.words(), 30)

slow = [nodes[name] for name in (NAMES[1:2] if CONTROL else NAMES[2:])]
for child in slow:
    child.send_signal(signal.SIGSTOP)
nodes["hall"].kill()
time.sleep(4)
for child in slow:
    child.send_signal(signal.SIGCONT)
time.sleep(5)
app("ana", "call", "--until", "saved", "The water is in the house")
is_shown = until(lambda: re.search(r"stuck|can.t leave", watch.words(), re.I), 75)
finish(
    is_shown,
    "the watch shows the stuck call",
    f"the quay has the problems {[it['cause'] for it in node_status(2)['problems']]}; the page begins {watch.words()[:160]!r}",
)
