"""Nobody is at Maria's desk, so a call goes on to Tom's, whose device dies before anybody touches it. The caller's app is closed. Maria's app still runs and has the untaken call, but it never reaches the third desk.
Right: it does. (Control: Tom's device lives.)"""

import os
import time

from rig import app, finish, gateway, harbor, lines, link, node, node_status, page, region, resident, until

CONTROL = os.environ.get("CONTROL")


def sign():
    time.sleep(1.1)
    harbor("region", "sign", "cove.toml", "cove")


def stop(child):
    child.terminate(), child.wait()


def stages(who):
    """What a caller sees."""
    said = [line for talk in lines(who, "list") for line in lines(who, "list", talk["key"])]
    return [(line["call"]["stage"], line["call"]["by"]) for line in said if line["call"]]


def queue(who):
    return [
        (line["text"], line["call"]["stage"], line["call"]["by"]) for line in lines(who, "calls", "--all")
    ]


region(gateway("hall", 0), gateway("hill", 1), gateway("quay", 2), link("hall", "hill"), link("hill", "quay"))
for name, home in (("maria", "hall"), ("tom", "hill"), ("pat", "quay")):
    harbor("region", "desk", "cove.toml", name, resident(name, home))
sign()
for name in ("maria", "tom", "pat"):
    app(name, "--region", "cove/region.plan", "card")
resident("ana", "hall")
node("hall"), node("hill"), node("quay")
assert until(lambda: all(map(node_status, range(3))), 60)
_, tom, _ = page("maria", 0), page("tom", 1), page("pat", 2)
time.sleep(4)
app("ana", "call", "The water is in the house")
assert until(lambda: queue("tom"), 90)
time.sleep(3)
if not CONTROL:
    tom.kill(), tom.wait()
until(lambda: queue("pat"), int(os.environ.get("WAIT", 100)))
finish(
    bool(queue("pat")),
    "the third desk has the call",
    f"it has {queue('pat')}, and Maria's running app has {queue('maria')}",
)
