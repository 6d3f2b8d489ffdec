"""Maria holds five calls, on a laptop of 1366 by 650, and is typing a reply to the first. The fifth caller writes "HE STOPPED BREATHING". She types on.
Right: those words stay unread, and something on her screen points to them, until she opens them. (Control: she has stopped typing.) Needs chromium."""

import re
import time

from apps import app, lines, page, resident
from browser import Browser
from desks import appoint_desks
from nodes import start_node
from regions import gateway, region
from rig import CONTROL, finish, until

CALLERS, WORDS = ["Anabel", "Bennet", "Cyrano", "Delphine", "Evelyn"], "HE STOPPED BREATHING"


def type_in(text):
    for key in text:
        (
            desk.call("Input.dispatchKeyEvent", type="keyDown", key=key, text=key),
            desk.call("Input.dispatchKeyEvent", type="keyUp", key=key),
        )
        time.sleep(0.2)


def screen():
    """The title and all that is drawn in sight, less the reply and the times, which change by themselves."""
    drawn = desk.js("""[...document.querySelectorAll('body :not(textarea)')].filter(it => {
        const box = it.getBoundingClientRect();
        return it.contains(document.elementFromPoint(box.left + box.width / 2, box.top + box.height / 2));
    }).flatMap(it => [...it.childNodes].filter(it => it.nodeType == Node.TEXT_NODE).map(it => it.data))""")
    return {
        re.sub(r"(just )?now|\d+ ?(s|sec|min)\w*\.? ago", "", text.strip(), flags=re.I)
        for text in [desk.js("document.title"), *drawn]
    }


region(gateway("hall", 0))
appoint_desks({"maria": "hall"})
start_node("hall", 0, within_s=10)
page("maria", 0)
desk = Browser("maria")
desk.call("Emulation.setDeviceMetricsOverride", width=1366, height=650, deviceScaleFactor=1, mobile=False)
desk.call("Emulation.setFocusEmulationEnabled", enabled=True)
for name in CALLERS:
    resident(name, "hall")
    (
        app(name, "call", "--with-name", "My husband fell on the stairs"),
        app(name, "call", "The door at the back is open"),
    )
app("maria", "mark", "taken", *[call["id"] for call in lines("maria", "calls")])
for name in CALLERS[::-1]:
    assert until(
        lambda: desk.js(
            f"(it => it && (it.click(), true))([...document.querySelectorAll('nav li button')].find(it => it.innerText.includes({name!r})))"
        ),
        30,
    )
    time.sleep(1)
desk.js("[...document.querySelectorAll('textarea')].find(it => it.checkVisibility()).focus()")
type_in("An ambulance")
time.sleep(2)


def unread():
    return sum(talk["unread"] for talk in lines("maria", "list"))


calm = screen()
assert not unread()

app(CALLERS[-1], "call", WORDS)
time.sleep(2)
if not CONTROL:
    type_in(" is on its way")
time.sleep(12)
signs = sorted(screen() - calm)
finish(
    unread() and signs,
    "the new words are unread, and the screen has a sign of them",
    f"{unread()} unread; new on the screen or in its title: {signs}",
)
