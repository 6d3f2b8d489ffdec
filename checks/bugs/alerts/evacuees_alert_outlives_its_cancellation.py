"""Ana of Bay has its alert, and flees to Hill, which has a treaty with Bay. Bay then changes the alert, and cancels it.
Right: her app shows each in turn. (Control: she stays at home.)"""

import json

from apps import app, lines, resident, take_plan
from commands import status
from counties import Wifi, run, start, treaty
from regions import gateway, region
from rig import CONTROL, finish, harbor, until

BAY, HILL = 0, 1


def has(words, state):
    return [(it["wordings"][0]["text"], it["state"]) for it in lines("ana", "alert", "list")] == [
        (words, state)
    ]


region(gateway("quay", BAY), name="bay"), region(gateway("depot", HILL), name="hill")
harbor("region", "alerter", "bay.toml", "Bay dispatch", resident("bea", "quay", "bay"))
treaty("bay", "hill", "--link", "quay", "depot")
take_plan("bea", of="bay"), resident("ana", "quay", "bay")
start("quay", BAY, "bay"), start("depot", HILL, "hill")
wifi, _ = Wifi("ana", BAY), Wifi("bea", BAY)
run("ana")
thread = json.loads(app("bea", "alert", "send", "Go to the school").stdout)["thread"]
assert until(lambda: status("ana")["gateway"] and has("Go to the school", "current"), 60)
if not CONTROL:
    wifi.join(HILL)
    assert until(lambda: status("ana")["host"], 90)
app("bea", "alert", "send", "Do NOT go there", "--update", thread)
is_changed = until(lambda: has("Do NOT go there", "current"), 60)
app("bea", "alert", "cancel", thread)
finish(
    is_changed and until(lambda: has("Do NOT go there", "cancelled"), 60),
    "she has the change and then the cancellation",
    f"she has {lines('ana', 'alert', 'list')}",
)
