"""A desk's app is suspended, as by Ctrl-Z, while its page is open. No call can reach it, and the page says nothing.
Right: the title says "No calls can reach this desk". (Control: the app is ended.)"""

import signal
import time

from apps import lines, page, resident
from browser import Browser
from nodes import start_node
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor, until

region(gateway("hall", 0))
harbor("region", "desk", "cove.toml", "Maria", resident("maria", "hall")), sign()
start_node("hall", 0, within_s=10)
maria = page("maria", 0)
assert until(lambda: lines("maria", "status")[0]["me"]["is_desk"], 20)
browser = Browser("maria")
assert until(lambda: "maria" in (browser.js("document.title") or ""), 30)
time.sleep(3)
maria.send_signal(signal.SIGTERM if CONTROL else signal.SIGSTOP)
start = time.monotonic()
warned = until(lambda: "No calls can reach" in browser.js("document.title"), 120)
finish(
    warned,
    "the page warns",
    f"after {time.monotonic() - start:.0f} s its title is {browser.js('document.title')!r}",
)
