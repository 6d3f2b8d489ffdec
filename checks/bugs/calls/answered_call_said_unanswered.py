"""Ana calls and closes her app at Saved, as the guide allows. Maria takes the call, replies and closes it. Four days later Ana opens her app, and
reads "Nobody reached. No desk answered in three days", with no reply. Right: the app says nothing that it can't know, or what happened.
The gateway runs all along, and both of its clocks jump. Needs libfaketime. (CONTROL: two days pass.)"""

import time

from apps import app, lines, page, resident, send
from browser import Browser
from clocks import wrong_clock
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor, kill, spawn, until

region(gateway("hall", 0))
harbor("region", "desk", "cove.toml", "Maria", resident("maria", "hall"))
sign()
app("maria", "--region", "cove/region.plan", "card"), resident("ana", "hall")
env = wrong_clock("+0")
spawn("hall", "node", "cove/nodes/hall/node.toml", env={**env, "FAKETIME_DONT_FAKE_MONOTONIC": "0"})
[call] = lines("ana", "call", "--until", "saved", "--timeout-s", 60, "The water is in the house")
desk = page("maria", 0)
[theirs] = until(lambda: lines("maria", "calls"), 30)
app("maria", "mark", "taken", theirs["id"]), app("maria", "mark", "closed", theirs["id"])
assert send("maria", theirs["contact"], "Go to the school", "saved")
kill(desk)
wrong_clock("+2d" if CONTROL else "+4d")
time.sleep(15)
page("ana", 1, env=env)
browser = Browser("ana")
browser.open_chat()
until(lambda: "has closed your call" in browser.words(), 30)
words = browser.js("document.querySelector('#prompt').innerText")
finish(
    "No desk answered" not in words,
    "nothing false about a call that Maria took and closed",
    f"the page says {words!r}",
)
