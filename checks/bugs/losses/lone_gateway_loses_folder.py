"""A gateway with no links saves a text and a photo. It is killed and its data folder deleted, twice. Its second folder must bring both back.
In the control the folder stays."""

import os
import shutil
import time

from apps import app, lines, page, resident, send
from folders import DATA
from nodes import node
from regions import gateway, region
from rig import CONTROL, finish, kill, until

region(gateway("quay", 0))
ana, ben, _ = (resident(who, "quay") for who in ("ana", "ben", "cai"))
app("ana", "add", ben), app("ben", "add", ana)
quay = node("quay")
open("roof.jpg", "wb").write(os.urandom(100_000))
app("ana", "send", "--to", ben, "--file", "roof.jpg", "--until", "saved")
assert send("ana", ben, "The road is open", "saved")
for _ in range(2):
    time.sleep(10)
    kill(quay)
    if not CONTROL:
        shutil.rmtree(DATA)
    quay = node("quay")
    assert send("cai", ana, "The gateway is back", "saved")
page("ben", 1)


def states() -> list[str]:
    return [line["state"] for line in lines("ben", "list", ana)]


finish(
    until(lambda: len(found := states()) == 2 and "pending" not in found, 45),
    "both are shown",
    f"Ben has {states()}",
)
