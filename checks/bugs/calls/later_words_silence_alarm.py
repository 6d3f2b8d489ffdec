"""Maria takes a call on her page, and leaves her chair with its conversation open. The caller then adds "He has stopped breathing".
Right: the alarm sounds until she touches the page. (CONTROL: she has gone back to the queue first.)"""

import os
import time

from apps import app, lines, page, resident
from browser import Browser
from desks import appoint_desks
from nodes import node, node_status
from regions import gateway, region
from rig import CONTROL, finish, until

LISTEN = """window.sirens = [];
window.OscillatorNode = new Proxy(OscillatorNode, {
  construct: (real, values) => (values[1].type === "square" && sirens.push(performance.now()), new real(...values)),
})"""


def click(words):
    find = f"""(b => b && b.getBoundingClientRect().toJSON())([...document.querySelectorAll("button")]
        .find(it => it.offsetParent && !it.ariaDisabled && it.innerText.includes({words!r})))"""
    assert (box := until(lambda: desk.js(find), 30)), desk.words()
    for kind in ("mousePressed", "mouseReleased"):
        spot = {"x": box["x"] + box["width"] / 2, "y": box["y"] + box["height"] / 2}
        desk.call("Input.dispatchMouseEvent", type=kind, button="left", clickCount=1, **spot)


region(gateway("hall", 0))
appoint_desks({"maria": "hall"})
resident("ana", "hall"), node("hall")
assert until(lambda: node_status(0), 60)
page("maria", 0)
desk = Browser("maria")
desk.call("Emulation.setFocusEmulationEnabled", enabled=True)
assert until(lambda: "at hall" in desk.words(), 60)
desk.js(LISTEN)
app("ana", "call", "The water is in the house")
click("The water"), click("Take the call")
assert until(lambda: lines("maria", "calls")[0]["call"]["stage"] == "taken", 30)
if CONTROL:
    desk.js("document.getElementById('back').click()")
time.sleep(2)
desk.js("sirens.length = 0")
app("ana", "call", "He has stopped breathing")
assert until(lambda: "stopped breathing" in desk.words(), 30)
time.sleep(int(os.environ.get("WAIT", 25)))
bursts = desk.js("sirens.length") // 6
finish(
    bursts >= 3,
    "the alarm goes on, every 4 s",
    f"it has sounded {bursts} times, the title is {desk.js('document.title')!r}, "
    f"and the calls are {[(it['text'], it['call']['stage']) for it in lines('maria', 'calls')]}",
)
