"""Isle's only link opens once a day, and has just closed. Olga's laptop is stolen, so the operator revokes her as a dispatcher and as an alerter, signs
and publishes. Isle can't have that plan until tomorrow, and goes on trusting her key. Once the watch shows Isle as between windows, `harbor watch --once`
should still fail. In the control it is the node Farm that is revoked."""

import time

from apps import publish, resident
from islands import start
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, kill, until

WINDOW = f"every_s = 86400\nfor_s = 20\noffset_s = {int(time.time()) % 86400}\n"
region(
    gateway("hall", 0),
    gateway("isle", 1),
    gateway("farm", 2),
    link("hall", "farm"),
    link("hall", "isle") + WINDOW,
)
card = resident("olga", "hall")
harbor("region", "desk", "cove.toml", "olga", card), harbor("region", "alerter", "cove.toml", "olga", card)
harbor("region", "desk", "cove.toml", "maria", resident("maria", "hall"))
sign()
nodes = start(["hall", "isle", "farm"])


def watch():
    return harbor("watch", "cove", "--once", must=False)


assert until(lambda: watch().returncode == 0, 60)
time.sleep(20)
# On one machine it would otherwise reach its neighbour outside the window.
kill(nodes["isle"])

for what in [["farm"]] if CONTROL else [["olga", "--desk"], ["olga", "--alerter"]]:
    harbor("region", "revoke", "cove.toml", *what)
sign()
assert publish("maria").returncode == 0
assert until(lambda: time.sleep(5) or "no window" in watch().stdout, 400)
done = watch()
finish(
    done.returncode == 1,
    "the watch fails while Isle trusts a revoked key",
    f"it exited with {done.returncode}: {done.stdout}",
)
