"""Ana calls from an isle that only a stick serves. The desk in town has two dispatchers. Maria takes the call, replies and closes it, and fresh sticks carry all of that to and fro.
Right: once Ana sees it closed and Maria sees her reply delivered, neither node lists a stuck emergency. (CONTROL: Maria is the only dispatcher.)"""

import time

from apps import app, lines, resident, send, take_plan
from counties import Wifi, run, start
from desks import stages
from islands import carry, islands, problems
from listings import talk
from regions import gateway, sign
from rig import CONTROL, finish, harbor

islands(gateway("town", 0), gateway("isle", 1))
harbor("region", "desk", "cove.toml", "maria", resident("maria", "town"))
if not CONTROL:
    harbor("region", "desk", "cove.toml", "omar", resident("omar", "town"))
sign("--allow-unreachable"), take_plan("maria"), resident("ana", "isle")
start("town", 0, "cove"), start("isle", 1, "cove")
for who, i in {"maria": 0, "ana": 1}.items():
    Wifi(who, i), run(who)


def round_trip():
    time.sleep(2), carry("isle", "town"), time.sleep(2), carry("town", "isle"), time.sleep(2)


app("ana", "call", "The roof is off", "--until", "saved")
round_trip()
call = lines("maria", "calls")[0]
app("maria", "mark", "taken", call["id"]), send("maria", call["contact"], "A boat is coming", "saved")
round_trip()
app("maria", "mark", "closed", call["id"])
round_trip(), round_trip()
assert stages("ana")[0][0] == "closed"
assert ("A boat is coming", "delivered") in talk("maria", call["contact"])
time.sleep(40), round_trip(), time.sleep(10)
finish(not problems(0) + problems(1), "no problem", f"town lists {problems(0)}, and the isle {problems(1)}")
