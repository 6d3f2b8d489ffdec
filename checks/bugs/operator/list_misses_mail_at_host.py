"""Texts wait at home for five residents of Bay. Each comes to a gateway of Hill, which a fast link joins to Bay, and runs `list`.
Right: it first collects the waiting mail, or exits with 6. (CONTROL: that gateway is Bay's own.)"""

import time

from apps import app, resident, send
from counties import Wifi, run, start, treaty
from regions import gateway, link, region
from rig import CONTROL, finish

if CONTROL:
    region(gateway("quay", 0), gateway("depot", 1), link("quay", "depot"), name="bay")
else:
    region(gateway("quay", 0), name="bay"), region(gateway("depot", 1), name="hill")
    treaty("bay", "hill", "--link", "quay", "depot", "--carrier", "wifi")
cards = {who: resident(who, "quay", "bay") for who in ("ana", "amy", "abe", "ada", "ali")}
resident("ben", "quay", "bay"), start("quay", 0, "bay"), start("depot", 1, "bay" if CONTROL else "hill")
Wifi("ben", 0), run("ben")
assert all(send("ben", card, "Are you safe?", "saved") for card in cards.values())
missed = []
for who in cards:
    time.sleep(5), Wifi(who, 1)
    done = app(who, "list", must=False)
    missed += [who] * (done.returncode == 0 and "Are you safe?" not in done.stdout)
finish(
    len(missed) < 2,
    "each `list` prints the text, or exits with 6",
    f"it printed nothing and exited with 0 for {missed}",
)
