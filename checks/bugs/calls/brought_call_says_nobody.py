"""Bay is dark. Ana runs `call --until taken` on the road, and reaches a gateway of Hill, which has a treaty. Hill's dispatcher takes the call. Right: the
command says so, and exits with 0. It times out with no word of Hill, and her own line says that nobody is reached. (CONTROL: she is in Hill at once.)"""

import json

from apps import app, lines, resident, take_plan
from counties import Wifi, appoint, run, start, treaty
from desks import stages
from listings import calls
from regions import gateway, region
from rig import CONTROL, finish, spawn, until

region(gateway("quay", 0), name="bay"), region(gateway("depot", 1), name="hill")
appoint("bea", "quay", "bay"), appoint("hal", "depot", "hill")
treaty("bay", "hill", "--link", "quay", "depot")
take_plan("hal", of="hill"), resident("ana", "quay", "bay"), start("depot", 1, "hill")
wifi, _ = Wifi("ana", 1 if CONTROL else None), Wifi("hal", 1)
run("hal"), run("ana")
command = spawn(
    "call", "app", "--folder", "ana", "call", "My father can't breathe", "--until", "taken", "--timeout-s", 45
)
assert CONTROL or until(lambda: stages("ana"), 30)
wifi.join(1)
assert until(lambda: calls("hal"), 25)
app("hal", "mark", "taken", lines("hal", "calls")[0]["id"])
code = command.wait()
said = [
    json.loads(it)["call"]["stage"] if it[0] == "{" else it for it in open("call.log").read().splitlines()
]
finish(
    code == 0,
    "exit code 0, as Hal has taken it",
    f"exit code {code} with {said}; her list has {stages('ana')}",
)
