"""A desk's clock is an hour fast, and is put right between two calls. The later call then stands first in its queue.
Right: the order of writing. (Control: the clock is right throughout.)"""

import time

from apps import app, lines, page, resident, take_plan
from clocks import wrong_clock
from nodes import start_node
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor

region(gateway("hall", 0))
harbor("region", "desk", "cove.toml", "maria", resident("maria", "hall")), sign()
take_plan("maria")
resident("ana", "hall"), resident("ben", "hall")
start_node("hall", 0, within_s=10)
page("maria", 0, env=wrong_clock("+0" if CONTROL else "+1h"))
app("ana", "call", "First")
time.sleep(3), wrong_clock("+0"), time.sleep(3)
app("ben", "call", "Second")
order = [call["text"] for call in lines("maria", "calls")]
finish(order == ["First", "Second"], "First, Second", order)
