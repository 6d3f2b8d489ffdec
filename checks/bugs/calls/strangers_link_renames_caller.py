"""Ana's outdated app calls through the gateway's page with no name, so her identity there is "Unknown". She then opens a stranger's link, and cancels its question.
Right: the link has changed nothing. (CONTROL: it has no name.) Needs chromium."""

import time

from apps import lines, page, resident, take_plan
from browser import Browser
from nodes import start_node
from phones import press
from regions import gateway, region, sign
from rig import BASE, CONTROL, finish, harbor, until

PAGE = f"http://127.0.0.1:{BASE + 1}/"
region(gateway("quay", 0))
harbor("region", "desk", "cove.toml", "maria", resident("maria", "quay")), sign(), take_plan("maria")
start_node("quay", 0, 30), page("maria", 0)
phone = Browser("phone", PAGE + "#call=Trapped&label=7&from=1")
assert until(lambda: lines("maria", "calls"), 60)
time.sleep(2), phone.call("Page.navigate", url="about:blank"), time.sleep(2)
phone.call("Page.navigate", url=PAGE + "#call=Joke&label=8&from=2" + ("" if CONTROL else "&name=Prank"))
assert press(phone, "Cancel")
finish("Unknown · at quay" in phone.words(), "she is still Unknown", phone.words()[:200])
