"""Maria's app is backed up once it has Ana's call. She sends three replies, the last that a boat is on its way. Her app is
restored, and before it reaches the gateway she writes that no boat is coming. Right: she and her colleague read that last.
(CONTROL: the restored app has the earlier replies back before she writes.)"""

import time

from apps import PASSPHRASE, app, lines, page, send
from desks import attach, start_desks
from nodes import node
from rig import CONTROL, finish, kill, stop, until

REPLIES = ["How many are you?", "Go upstairs", "A boat is on its way", "No boat is coming: walk out"]


def thread(who):
    return [it["text"] for it in lines(who, "list", caller) if it["text"] in REPLIES]


nodes = start_desks(("maria", "hall"), ("tom", "hall"))
laptop, _, _ = attach("maria", 0), attach("tom", 1), attach("ana", 2)
app("ana", "call", "The water is rising")
caller = until(lambda: lines("maria", "calls"), 60)[0]["contact"]
app("maria", "backup", "maria.backup", input=PASSPHRASE)
for reply in REPLIES[:-1]:
    assert send("maria", caller, reply, "delivered", 60)
    time.sleep(2)
assert until(lambda: thread("tom") == REPLIES[:-1], 60)
kill(laptop)
app("new", "restore", "maria.backup", input=PASSPHRASE)
if not CONTROL:
    stop(*nodes)
page("new", 3)
assert not CONTROL or until(lambda: thread("new") == REPLIES[:-1], 60)
assert send("new", caller, REPLIES[-1], "waiting")
if not CONTROL:
    node("hall"), node("hill")
assert until(lambda: len(thread("tom")) == len(thread("new")) == len(REPLIES), 90)
finish(
    thread("tom") == thread("new") == REPLIES,
    "her replies stand in the order of writing",
    f"Tom reads {thread('tom')}, and she reads {thread('new')}",
)
