"""Every clock is right. Ben's text is saved, his app is off for 11 days, and the gateway loses its disk. His app has not counted those days, so it sends the text again,
with a date that comes round in 10.6 days. Right: Ana gets it, and is told how old it is. Needs libfaketime. (CONTROL: 5 days.)"""

import shutil

from apps import friends, lines, page, send
from clocks import wrong_clock
from nodes import node
from regions import gateway, region
from rig import CONTROL, finish, spawn, stop, until

DAYS = 5 if CONTROL else 11
region(gateway("quay", 0))
ana, ben = friends("quay", "quay")
quay = node("quay")
assert send("ben", "ana", "The road is open", "saved")
stop(quay)
shutil.rmtree("cove/nodes/quay/data")
later = wrong_clock(f"+{DAYS}d")
spawn("quay", "node", "cove/nodes/quay/node.toml", env=later)
page("ana", 0, env=later), page("ben", 1, env=later)


def ages() -> list[float]:
    return [
        (it["at_ms"] - it["written_at_ms"]) / 86_400_000 for it in lines("ana", "list", "ben") if it["text"]
    ]


# The note of its date may come just after it.
is_right = until(lambda: [round(age, 1) for age in ages()] == [DAYS], 60)
finish(bool(is_right), f"a text that is {DAYS} days old", f"its age in days: {ages()}")
