"""A video waits for Ana at her gateway. With no Wi-Fi she writes to her group, writes to Ben, who is in it, and then sends Ben an
emergency. Her weak Wi-Fi then comes back for 8 s at a time. Right: Ben has the emergency within three such spells, as an
emergency never waits for a photo. (CONTROL: no video waits for her.)"""

import time

from apps import lines, send
from commands import press
from groups import behind_weak_wifi
from listings import texts
from rig import CONTROL, finish, until

HELP = "I am trapped in the car"
wifi = behind_weak_wifi(has_video=not CONTROL)
assert send("ana", "street", "I am leaving now", "waiting")
assert "answer" in press("ana", "send", contact="ben", label=7731, content={"text": "On my way"})
assert send("ana", "ben", HELP, "waiting", 20, "--emergency")
spells = 0
while spells < 3 and HELP not in texts("ben", "ana"):
    wifi.is_up, spells = True, spells + 1
    assert until(lambda: lines("ana", "status")[0]["gateway"], 90)
    until(lambda: HELP in texts("ben", "ana"), 8)
    wifi.is_up = False
    time.sleep(2)
finish(
    HELP in texts("ben", "ana"),
    "Ben has the emergency",
    f"after {spells} spells of Wi-Fi he reads {texts('ben', 'ana')}",
)
