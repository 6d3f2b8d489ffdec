"""An alerter's laptop is five hours slow, and every other clock is right. It issues a CAP warning. While its gateway restarts, it opens an Update that ends in an hour.
Right: the resident's alert ends in an hour. Needs libfaketime. (CONTROL: the gateway stays up.)"""

import time

from apps import lines, page
from clocks import wrong_clock
from office import cap, county, start_gateway, undrawn_info
from regions import gateway
from rig import CONTROL, finish, stop, until

SLOW = wrong_clock("-5h")


def issue(name, kind, sent, expires, *references):
    return cap(name, sent, kind, references, undrawn_info(name, expires), env=SLOW)


def hours_left(words):
    alerts = [it for it in lines("nia", "alert", "list") if words in it["wordings"][0]["text"]]
    return [round((it["expires_s"] - time.time()) / 3600, 1) for it in alerts]


county("quay", gateway("quay", 0), env=SLOW)
page_of_desk, _ = page("desk", 0, env=SLOW), page("nia", 1)
quay = start_gateway("quay", "desk", "nia")
assert issue("first", "Alert", -10, 180).returncode == 0
assert until(lambda: hours_left("first"), 30)
if not CONTROL:
    stop(quay)
    stop(page_of_desk)
    page("desk", 2, env=SLOW)
issue("second", "Update", -5, 60, ("first", -10))
if not CONTROL:
    start_gateway("quay", "desk", "nia")
left = until(lambda: hours_left("second"), 30)
finish(left and left[0] < 1.2, "it ends in an hour", f"it has these hours left: {left}")
