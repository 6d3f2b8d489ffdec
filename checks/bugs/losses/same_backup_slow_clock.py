"""A laptop with a dead clock battery is restored from one backup twice, as its first folder is lost. Each time Ana writes "We are safe".
A text that says Delivered must be shown, so Ben must have two. Needs libfaketime. (CONTROL: the clock is right.)"""

import time

from apps import app, friends, lines, page, send
from clocks import wrong_clock
from nodes import node
from regions import gateway, region
from rig import CONTROL, finish

region(gateway("quay", 0))
ana, ben = friends("quay", "quay")
node("quay"), page("ben", 1)
assert send("ana", "ben", "Hello")
app("ana", "backup", "backup", input="seven green herring boxes\n")
env, states = wrong_clock("+0" if CONTROL else "-30d"), []
for folder in ["first", "second"]:
    app(folder, "restore", "backup", input="seven green herring boxes\n", env=env)
    states.append(
        lines(
            folder, "send", "--to", "ben", "--until", "delivered", "--timeout-s", 90, "We are safe", env=env
        )[0]["state"]
    )
    time.sleep(10)
shown = [m["text"] for m in lines("ben", "list", "ana") if m["text"]]
finish(shown.count("We are safe") == 2, "Ben has both texts", f"Ana was told {states}, and Ben has {shown}")
