"""Nia's page sounds an order, and then says that it is cancelled. A thief did that, and is revoked. Right: the page sounds the order again, as she was last
told that it is over. Its card comes back with no sound, announcement or notification. (CONTROL: she has reloaded the page meanwhile.)"""

import time

from apps import app, lines, publish_by, resident, take_plan
from browser import Browser
from desks import attach
from office import county, start_gateway
from regions import gateway, sign
from rig import CONTROL, finish, harbor, until

LISTEN = """window.tones = [];
window.OscillatorNode = class extends OscillatorNode { constructor(to, how) { super(to, how); tones.push(how.frequency); } };
Object.defineProperty(navigator, 'userActivation', { value: { hasBeenActive: true } });"""
SIREN_HZ = 960


def read(words):
    """Waits for a card, puts it away, and returns the tones since the last."""
    assert until(lambda: words in browser.words() and "I have read this" in browser.words(), 60), (
        browser.words()
    )
    browser.js("document.querySelector('.public-alert button').click()")
    time.sleep(3)
    return browser.js("tones.splice(0)")


county("quay", gateway("quay", 0))
harbor("region", "alerter", "cove.toml", "Thief", resident("thief", "quay"))
sign(), take_plan("desk", "thief", "nia")
start_gateway("quay"), attach("nia", 0)
browser = Browser("nia")
assert until(lambda: "at quay" in browser.words(), 30)
browser.js(LISTEN)
thread = lines("desk", "alert", "send", "Leave now")[0]["thread"]
assert SIREN_HZ in read("Alert from County")
app("thief", "alert", "cancel", thread)
read("Cancelled by Thief")
if CONTROL:
    browser.call("Page.reload"), time.sleep(3)
    assert until(lambda: "at quay" in browser.words(), 30)
    browser.js(LISTEN)
harbor("region", "revoke", "cove.toml", "Thief", "--alerter")
sign(), publish_by("desk")
tones = read("Alert from County")
finish(SIREN_HZ in tones, "the siren", f"the order is back on the page, with the tones {tones}")
