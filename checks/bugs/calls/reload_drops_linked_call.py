"""Ana's browser has a walk-up identity. Her outdated app hands her call to the gateway's page, which asks whether to send it. The page is reloaded first.
Right: it asks again, as a call's form survives a reload, and one press sends the call. (CONTROL: no reload.) Needs chromium."""

import time

from apps import lines, page, resident, take_plan
from browser import Browser
from nodes import start_node
from phones import press
from regions import gateway, region, sign
from rig import BASE, CONTROL, finish, harbor, until

PAGE, WORDS = f"http://127.0.0.1:{BASE + 1}/", "Trapped"
region(gateway("quay", 0))
harbor("region", "desk", "cove.toml", "maria", resident("maria", "quay")), sign(), take_plan("maria")
start_node("quay", 0, 30), page("maria", 0)
phone = Browser("phone", PAGE)
phone.fill_in("form input", "Ana")
assert until(lambda: "Ana · at quay" in phone.words(), 60), phone.words()
phone.call("Page.navigate", url="about:blank"), time.sleep(2)
phone.call("Page.navigate", url=f"{PAGE}#call={WORDS}&label=7&name=Ana&from=12345")
assert until(lambda: WORDS in phone.words(), 60), phone.words()
time.sleep(2)
if not CONTROL:
    phone.call("Page.reload"), time.sleep(2)
    assert until(lambda: "Ana · at quay" in phone.words(), 60), phone.words()
was_asked = press(phone, "Send emergency text")
calls = until(lambda: lines("maria", "calls"), 15)
finish(
    calls,
    "the desk gets her call",
    f"asked: {was_asked}; the desk has {len(calls)}; her page says: {phone.words()}",
)
