"""Bea takes Ana's call in Bay while Bob is off. Her laptop fails, and she restores yesterday's backup at a shelter in Hill. Then Bob starts his shift in Bay.
Right: she has her call again, as nobody else will deal with it. (CONTROL: Bob starts before she restores.)"""

import shutil
import time

from apps import app, lines
from commands import status
from counties import Wifi, run, start
from desks import queue_with_holders, stages
from evacuation import BAY, HILL, WORDS, found_counties
from rig import CONTROL, finish, kill, until

found_counties("bea", "bob"), start("quay", BAY, "bay")
app("bea", "backup", "bea.bak", input="a long passphrase\n")
Wifi("ana", BAY), Wifi("bob", BAY), Wifi("bea", BAY)
bea, _ = run("bea"), run("ana")
assert until(lambda: status("bea")["gateway"] and status("ana")["gateway"], 60)
app("ana", "call", WORDS, "--until", "saved")
[call] = until(lambda: time.sleep(1) or lines("bea", "calls"), 60)
app("bea", "mark", "taken", call["id"])
assert until(lambda: time.sleep(1) or stages("ana")[0][0] == "taken", 30)
CONTROL and run("bob")
time.sleep(5), kill(bea), shutil.rmtree("bea")
app("bea", "restore", "bea.bak", input="a long passphrase\n")
Wifi("bea", HILL), run("bea")
assert until(lambda: status("bea")["gateway"], 60)
time.sleep(10), CONTROL or run("bob")
finish(
    until(lambda: time.sleep(2) or queue_with_holders("bea") == [(WORDS, "taken", ["bea"])], 70),
    "Bea has the call that she holds",
    f"she has {queue_with_holders('bea')}, Bob has {queue_with_holders('bob')}, and Ana sees {stages('ana')}",
)
