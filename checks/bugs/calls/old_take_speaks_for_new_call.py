"""Maria takes Ana's call. Ana closes her app, and Maria closes the call. Four days later Ana opens her app and calls again, and nobody
takes it. Maria later closes it. Right: Ana's page says "Shown at a desk", and then "Closed". Needs libfaketime. (CONTROL: two days pass.)"""

import time

from apps import app, lines, page, resident, take_plan
from browser import Browser
from clocks import wrong_clock
from nodes import node_status
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor, kill, spawn, until

CLOCK = wrong_clock("+0")


def start_app(who, i):
    open(who + ".log", "w").close()
    child = page(who, i, env=CLOCK)
    assert until(lambda: lines(who, "status")[0]["gateway"], 60)
    return child


def stages():
    return [it["call"]["stage"] for it in lines("ana", "list", "Emergency call")]


def mark(stage):
    app("maria", "mark", stage, *[it["id"] for it in lines("maria", "calls")])


def panel():
    time.sleep(3)
    return browser.js("document.getElementById('prompt').innerText").replace("\n", " ")


region(gateway("hall", 0))
harbor("region", "desk", "cove.toml", "Maria", resident("maria", "hall"))
sign()
take_plan("maria")
resident("ana", "hall")
spawn("hall", "node", "cove/nodes/hall/node.toml", env={**CLOCK, "FAKETIME_DONT_FAKE_MONOTONIC": "0"})
assert until(lambda: node_status(0), 60)
maria, ana = start_app("maria", 0), start_app("ana", 1)
app("ana", "call", "A tree is on the roof")
mark("taken")
assert until(lambda: stages() == ["taken"], 30)
kill(ana)
mark("closed")
time.sleep(3)
kill(maria)

wrong_clock("+2d" if CONTROL else "+4d")
time.sleep(5)
start_app("maria", 0), start_app("ana", 1)
until(lambda: stages() == ["closed"], 15)
app("ana", "call", "The water is in the house")
browser = Browser("ana")
browser.open_chat()
said, at_desk = [panel()], [it["call"]["stage"] for it in lines("maria", "calls")]
mark("closed")
assert until(lambda: stages()[-1] == "closed", 30)
said.append(panel())
finish(
    said[0].startswith("Shown") and said[1].startswith("Closed"),
    "Shown at a desk, and then Closed",
    f"{said}; the desk had {at_desk}, and Ana's calls end as {stages()}",
)
