"""With no gateway in reach, Maria writes two replies and then cancels the first, which never left her device. The caller is told that a reply is on its way, and after three days that it is missing.
Right: no gap, as with a text. (Control: she cancels it before she writes the second.)"""

import os
import time

from rig import (
    app,
    finish,
    gateway,
    harbor,
    lines,
    link,
    node,
    node_status,
    page,
    region,
    resident,
    sign,
    stop,
    until,
)

CONTROL = os.environ.get("CONTROL")


region(gateway("hall", 0), gateway("hill", 1), link("hall", "hill"))
for name, home in (("maria", "hall"), ("tom", "hill")):
    harbor("region", "desk", "cove.toml", name, resident(name, home))
sign()
for name, _ in (("maria", "hall"), ("tom", "hill")):
    app(name, "--region", "cove/region.plan", "card")
resident("ana", "hall")
nodes = [node("hall"), node("hill")]
assert until(lambda: node_status(0) and node_status(1), 60)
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
