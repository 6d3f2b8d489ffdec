"""A node is stolen. The operator revokes it and signs a new plan, but forgets to publish that. Its neighbour still has the old plan, and a link to it.
Right: the watch says that the plan is not yet published, or that the node is still trusted, and names the neighbour.
(Control: the plan is published, and then the watch need say neither.) Needs chromium."""

import re
import time

from apps import app, resident
from nodes import node, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, harbor, until
from watching import open_watch

region(gateway("quay", 0), gateway("isle", 1), link("quay", "isle"))
resident("ana", "quay")
node("quay"), node("isle")


def is_trusted():
    return any(it["up"] for it in node_status(0)["node"]["links"])


assert until(lambda: node_status(0) and is_trusted(), 20)
watch = open_watch()
assert until(lambda: "isle" in watch.words(), 30)

time.sleep(1.1)
harbor("region", "revoke", "cove.toml", "isle"), harbor("region", "sign", "cove.toml", "cove")
if CONTROL:
    app("ana", "--region", "cove/region.plan", "publish")
    assert "not yet published" not in harbor("watch", "cove", "--once", must=False).stdout
time.sleep(5)


def is_told():
    return re.search(r"publish|still trust", watch.words(), re.I) and "quay" in watch.words()


finish(
    until(lambda: not is_trusted() or is_told(), 75),
    "while the node is trusted, the watch says so, or that the plan is not published",
    f"trusted={is_trusted()}; the page begins {watch.words()[:330]!r}",
)
