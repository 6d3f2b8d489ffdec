"""The hill's battery has 1% left, and Ben's app is attached there. Ana, at the quay, writes to him.
Right: he has her text at once, and the hill hands its mail over only once he has left. (Control: the battery is half full.)"""

import os

from apps import friends, page, send
from nodes import node_status, start_node
from regions import gateway, link, region
from rig import CONTROL, finish, stop, until


def problems():
    return str((node_status(1) or {}).get("problems"))


os.mkdir("battery")
open("battery/capacity", "w").write("50\n")
open("battery/status", "w").write("Discharging\n")
region(gateway("quay", 0), gateway("hill", 1, charge_from=os.path.abspath("battery")), link("quay", "hill"))
_, ben = friends("quay", "hill")
start_node("quay", 0, 60), start_node("hill", 1, 60)
bens_app = page("ben", 0)
assert send("ana", ben, "Are you there?", "delivered", 60)
if not CONTROL:
    open("battery/capacity", "w").write("1\n")
    assert until(lambda: "battery" in problems(), 90), problems()
has_it = send("ana", ben, "Come to the school", "delivered", 60)
stop(bens_app)
hands_over = CONTROL or until(lambda: "handing its mail over" in problems(), 60)
finish(has_it and hands_over, "he has it, and then the hill hands over", f"{has_it}, and {problems()}")
