"""An operator runs the hall's node in a terminal, and pauses its output with Ctrl-S to read it. A neighbour then restarts, which the node logs.
Right: the node goes on, so a call from a resident at the hall still reaches the desk. (Control: the terminal is not paused.)"""

import os
import time

from apps import app, lines, page, resident
from desks import appoint_desks
from nodes import node, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, stop, until
from watching import in_terminal

region(gateway("hall", 0), gateway("quay", 1), link("hall", "quay"))
appoint_desks({"maria": "hall"})
resident("ana", "hall")
keyboard = in_terminal("node", "cove/nodes/hall/node.toml")
quay = node("quay")
assert until(lambda: (status := node_status(0)) and all(it["up"] for it in status["node"]["links"]), 30)
page("maria", 0), page("ana", 1)
assert until(lambda: all(lines(who, "status")[0]["gateway"] == "hall" for who in ("maria", "ana")), 30)
time.sleep(2)
if not CONTROL:
    os.write(keyboard, b"\x13")
stop(quay)
time.sleep(5)
called = app("ana", "call", "--timeout-s", 60, "The water is at the door", must=False)
answers = node_status(0) is not None
os.write(keyboard, b"\x11")
later = bool(until(lambda: lines("maria", "calls"), 30))
finish(
    called.returncode == 0 and answers,
    "the call is shown within 60 s, and the node answers `status`",
    f"`call` exits with {called.returncode}, `status` {'answers' if answers else 'gets no answer'}; after Ctrl-Q the desk {'has' if later else 'lacks'} the call",
)
