"""The only desk's app runs with no page open, and nobody is there. Eve calls from a walk-up phone. The desk's app is then stopped.
Right: her page never says that the call is on a screen, and within five minutes it tells her to seek other help too.
(Control: the desk's app never runs.) Needs chromium."""

import re
import time

from apps import page, resident, take_plan
from browser import Browser
from nodes import start_node
from regions import gateway, region, sign
from rig import BASE, CONTROL, finish, harbor, stop, until

region(gateway("hall", 0))
harbor("region", "desk", "cove.toml", "Maria", resident("maria", "hall"))
sign()
take_plan("maria")
start_node("hall", 0, within_s=10)
desk = None if CONTROL else page("maria", 0)
phone = Browser("phone", f"http://127.0.0.1:{BASE + 1}/")
phone.call("Emulation.setDeviceMetricsOverride", width=390, height=844, deviceScaleFactor=1, mobile=True)
phone.fill_in("input[autocomplete=name]", "Eve")
assert until(
    lambda: phone.js("""(it => it && (it.click(), true))([...document.querySelectorAll('button')]
    .find(it => it.checkVisibility() && /^emergency/i.test(it.innerText.trim())))"""),
    30,
)
phone.fill_in("dialog[open] textarea", "The water is in the house")
assert until(
    lambda: (
        not phone.js("!!document.querySelector('dialog[open]')")
        and "The water is in the house" in phone.words()
    ),
    30,
)
claims = set()


def is_advised():
    words = phone.words()
    claims.update(re.findall(r"(?:is|now) on (?:an?|the|their) (?:\S+ )?screen", words))
    return bool(
        re.search(r"(other|another) (way|means|help)|help (from )?(elsewhere|somewhere else)", words, re.I)
    )


if desk:
    time.sleep(10), is_advised()
    stop(desk)
advised = until(is_advised, 300)
finish(
    advised and not claims,
    "no claim of a screen, and the advice to seek other help",
    f"claims {sorted(claims)}, advised={advised}; at the end her page says {phone.words()[-250:]!r}",
)
