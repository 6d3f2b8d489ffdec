"""Ana calls, and nobody touches the page at Hall's desk. At 40 s she adds her address. The call goes on to Olga at the next desk, who takes it.
Someone at Hall then comes back, clicks the page and goes on using it.
Right: Olga, who has the call, gets the address, and Ana is told that it is taken. (Control: nobody comes back at Hall.) Needs chromium."""

import time

from apps import app, lines
from browser import Browser
from desks import attach, start_desks
from rig import CONTROL, finish, until

FIRST, ADDRESS = "My father has collapsed", "We are at 12 Elm St"


def click(browser):
    for kind in ("mousePressed", "mouseReleased"):
        browser.call("Input.dispatchMouseAnant", type=kind, x=700, y=5, button="left", clickCount=1)


start_desks(("maria", "hall"), ("olga", "hill"))
attach("maria", 0), attach("olga", 1), attach("ana", 2)
hall = Browser("maria")
assert until(lambda: "maria" in (hall.js("document.title") or ""), 30)
time.sleep(3)

talk = lines("ana", "call", FIRST)[0]["contact"]
time.sleep(40)
app("ana", "call", ADDRESS)
calls = until(lambda: lines("olga", "calls"), 150)
assert calls, "the call never went on to the next desk"
app("olga", "mark", "taken", *[call["id"] for call in calls])
time.sleep(3)

start = time.monotonic()


def texts():
    return [call["text"] for call in lines("olga", "calls")]


while ADDRESS not in texts() and time.monotonic() < start + 180:
    if not CONTROL:
        click(hall)
    time.sleep(3)
waited = time.monotonic() - start
for call in lines("olga", "calls"):
    app("olga", "mark", "taken", call["id"], must=False)


def stages():
    return {line["text"]: line["call"]["stage"] for line in lines("ana", "list", talk) if line.get("call")}


is_told = until(lambda: stages().get(ADDRESS) == "taken", 15)
finish(
    ADDRESS in texts() and is_told,
    "Olga has all the words of the call that she took, and Ana is told that it is taken",
    f"{waited:.0f} s after taking it Olga has {texts()}; Ana has {stages()}",
)
