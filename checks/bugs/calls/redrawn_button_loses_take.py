"""A dispatcher has a new call open, and presses "Take the call". While the mouse button is down the call's age goes from "now" to "1 minute ago", and
nothing else happens. Right: the call is hers. (CONTROL: she presses at another moment.)"""

import time

from apps import app, lines, page, resident
from browser import Browser
from desks import appoint_desks
from nodes import node, node_status
from regions import gateway, region
from rig import CONTROL, finish, until

region(gateway("quay", 0))
appoint_desks({"maria": "quay"})
resident("ana", "quay"), node("quay")
assert until(lambda: node_status(0), 30)
page("maria", 0)
desk = Browser("maria")
app("ana", "call", "The roof is off")
assert until(lambda: "The roof is off" in desk.words(), 60), desk.words()
desk.js("document.querySelector('#list button.row').click()")
BUTTON = "document.querySelector('#prompt button.primary')"
assert until(lambda: desk.js(BUTTON + "?.textContent") == "Take the call", 30)
time.sleep(3)


def middle():
    return desk.js(
        f"(r => ({{x: r.x + r.width / 2, y: r.y + r.height / 2}}))({BUTTON}.getBoundingClientRect())"
    )


def heading():
    return desk.js("document.querySelector('#prompt strong').textContent")


place, first = middle(), heading()
desk.call("Input.dispatchMouseEvent", type="mousePressed", button="left", clickCount=1, **place)
if not CONTROL:
    assert until(lambda: heading() != first, 150)
assert middle() == place, (middle(), place)
last = heading()
desk.call("Input.dispatchMouseEvent", type="mouseReleased", button="left", clickCount=1, **place)
is_taken = until(lambda: lines("maria", "calls")[0]["call"]["stage"] == "taken", 15)
finish(is_taken, "the call is taken", f"taken: {is_taken}; the panel went from {first!r} to {last!r}")
