"""A video waits for Ana at her gateway. With no Wi-Fi she writes to her group, writes to Ben, who is in it, and then sends Ben an
emergency. Her text has a negative label, as a random one may. Right: Ben reads the text above the emergency.
(CONTROL: its label is positive.)"""

from apps import send
from commands import press
from groups import behind_weak_wifi
from listings import texts
from rig import CONTROL, finish, until

HELP = "I am trapped in the car"
wifi = behind_weak_wifi(has_video=True)
assert send("ana", "street", "I am leaving now", "waiting")
assert "answer" in press(
    "ana", "send", contact="ben", label=7731 if CONTROL else -7731, content={"text": "On my way"}
)
assert send("ana", "ben", HELP, "waiting", 20, "--emergency")
wifi.is_up = True
assert until(lambda: len(texts("ben", "ana")) == 2, 90)
finish(
    texts("ben", "ana") == ["On my way", HELP],
    "Ben reads them in send order",
    f"he reads {texts('ben', 'ana')}",
)
