"""A text that Ben wrote during a block lies on a gateway that is switched off. A day later Ana unblocks him. Their apps run in turn,
and the gateways are off for another ten minutes. The text must be folded. Every clock is right, and libfaketime moves
the time on. (CONTROL: Ben's own gateway runs through that day, and the second time, they only restart.)"""

import time

from apps import app, friends, lines, page, send
from clocks import wrong_clock
from folds import wording
from nodes import node
from regions import gateway, link, region
from rig import CONTROL, finish, spawn, stop, until


def start(env, *names):
    return [spawn(name, "node", f"cove/nodes/{name}/node.toml", env=env) for name in names]


def seen():
    return [wording(m) for m in lines("ana", "list", "ben")]


region(gateway("quay", 0), gateway("hall", 1), link("quay", "hall"))
ana, ben = friends("quay", "hall")
is_control = CONTROL
# The day also passes on this one's steady clock.
hall = start({**wrong_clock("+0"), "FAKETIME_DONT_FAKE_MONOTONIC": "0"}, "hall") if is_control else []
off = ["quay"] if is_control else ["quay", "hall"]
nodes, running = [node(name) for name in off], page("ana", 0)
assert send("ben", "ana", "Hello")
app("ana", "trust", "ben", "blocked")
time.sleep(3)
stop(running)
assert send("ben", "ana", "From the block", "saved")
time.sleep(3)
stop(*nodes)
later = wrong_clock("+86400")
app("ana", "trust", "ben", "accepted", env=later)
nodes = hall + start(later, *off)
for i, who in enumerate(["ana", "ben"], 1):
    running = page(who, i, env=later)
    assert until(lambda who=who: app(who, "status", must=False).returncode == 0, 30)
    time.sleep(8)
    stop(running)
stop(*nodes)
later = wrong_clock("+86400" if is_control else "+87000")
start(later, "quay", "hall")
page("ana", 3, env=later), page("ben", 4, env=later)
assert send("ben", "ana", "After the block", seconds=60)
finish(
    until(lambda: seen() == ["Hello", "(From the block)", "After the block"], 30),
    "the text from the block is folded",
    f"she has {seen()}",
)
