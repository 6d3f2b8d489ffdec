"""While Ben's app is closed, Ana asks him for supplies four times, with a text after each. She then checks in as safe, which ends
those requests, and her app marks all four "replaced". Ben opens his app. Right: a replaced check-in leaves no gap.
(CONTROL: she asks three times.)"""

import time

from apps import app, friends, lines, page, send
from nodes import start_node
from regions import gateway, region
from rig import CONTROL, finish, until

region(gateway("quay", 0))
start_node("quay", 0, 20)
friends("quay", "quay")
page("ana", 0)
times = 3 if CONTROL else 4
for n in range(times):
    app("ana", "check-in", "--supplies", "--to", "ben")
    assert send("ana", "ben", f"Still no water, day {n}", "saved")
app("ana", "check-in", "We have water now", "--replace-need", "--to", "ben")
assert until(lambda: sum(it["state"] == "replaced" for it in lines("ana", "list", "ben")) == times, 20)
time.sleep(3)
page("ben", 1)
assert until(lambda: all(it["state"] in ("replaced", "delivered") for it in lines("ana", "list", "ben")), 60)


def gaps():
    return [it["state"] for it in lines("ben", "list", "ana") if it["state"] in ("pending", "missing")]


until(lambda: not gaps(), 60)
finish(
    not gaps(),
    "no gap at Ben's, as Ana has nothing on its way",
    [it["state"] for it in lines("ben", "list", "ana")],
)
