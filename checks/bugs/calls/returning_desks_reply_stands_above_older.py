"""Maria and Tom both have Ana's call, and Tom closes his app. Maria sends three replies, the last that a boat is on its way.
Tom later replies, with `send`, that no boat is coming. Right: both desks read that last.
(CONTROL: Tom's app stays open.)"""

import time

from apps import app, lines, send
from desks import attach, start_desks
from rig import CONTROL, finish, stop, until

REPLIES = ["How many are you?", "Go upstairs", "A boat is on its way", "No boat is coming: walk out"]


def thread(who):
    said = [it for talk in lines(who, "list") for it in lines(who, "list", talk["key"])]
    return [it["text"] for it in said if it["text"] in REPLIES]


start_desks(("maria", "hall"), ("tom", "hall"))
_, laptop, _ = attach("maria", 0), attach("tom", 1), attach("ana", 2)
app("ana", "call", "The water is rising")
caller = until(lambda: lines("maria", "calls"), 60)[0]["contact"]
assert until(lambda: lines("tom", "calls"), 60)
if not CONTROL:
    stop(laptop)
for reply in REPLIES[:-1]:
    assert send("maria", caller, reply, "delivered", 60)
    time.sleep(3)
assert send("tom", caller, REPLIES[-1], "delivered", 60)
if not CONTROL:
    attach("tom", 3)
assert until(lambda: len(thread("tom")) == len(thread("maria")) == len(REPLIES), 90)
assert send("maria", caller, "Are you there?", "delivered", 60)
finish(
    thread("tom") == thread("maria") == thread("ana") == REPLIES,
    "the replies stand in the order of writing",
    f"Maria reads {thread('maria')}, Tom {thread('tom')}, and Ana {thread('ana')}",
)
