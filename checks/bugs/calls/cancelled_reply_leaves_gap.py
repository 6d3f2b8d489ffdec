"""With no gateway in reach, Maria writes two replies and then cancels the first, which never left her device. The caller is told that a reply is on its way, and after three days that it is missing.
Right: no gap, as with a text. (Control: she cancels it before she writes the second.)"""

import time

from apps import app, lines, page
from desks import start_desks
from nodes import node
from rig import CONTROL, finish, stop, until

nodes = start_desks(("maria", "hall"), ("tom", "hill"))
page("maria", 0), page("ana", 1)
time.sleep(4)
app("ana", "call", "The water is in the house")
caller = lines("maria", "calls")[0]["contact"]
for child in nodes:
    stop(child)
first = lines("maria", "send", "--to", caller, "--until", "waiting", "Stay where you are")[0]["id"]
if CONTROL:
    app("maria", "cancel", first)
app("maria", "send", "--to", caller, "--until", "waiting", "Leave now")
if not CONTROL:
    app("maria", "cancel", first)
node("hall"), node("hill")


def read():
    return [
        (it["text"], it["state"]) for talk in lines("ana", "list") for it in lines("ana", "list", talk["key"])
    ][1:]


assert until(lambda: ("Leave now", "received") in read(), 90)
until(lambda: len(read()) == 1, 20)
finish(
    read() == [("Leave now", "received")], "the caller has the second reply, and no gap", f"she has {read()}"
)
