"""Bea, who works from Hill, takes Ana's call, and Bob in Bay sees that. Her laptop fails, and she restores yesterday's backup there. All links are up.
Right: she has her call again, as nobody else will deal with it. (CONTROL: she restores it in Bay.)"""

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
Wifi("ana", BAY), Wifi("bob", BAY), Wifi("bea", HILL)
bea, _ = run("bea"), run("ana")
assert until(lambda: status("bea")["gateway"] and status("ana")["gateway"], 60)
app("ana", "call", WORDS, "--until", "saved")
[call] = until(lambda: time.sleep(1) or lines("bea", "calls"), 60)
app("bea", "mark", "taken", call["id"]), run("bob")
held = [(WORDS, "taken", ["bea"])]
assert until(lambda: time.sleep(1) or queue_with_holders("bob") == held, 30)
time.sleep(5), kill(bea), shutil.rmtree("bea")
app("bea", "restore", "bea.bak", input="a long passphrase\n")
Wifi("bea", BAY if CONTROL else HILL), run("bea")
finish(
    until(lambda: time.sleep(2) or queue_with_holders("bea") == held, 90),
    "Bea has the call that she holds",
    f"she has {queue_with_holders('bea')}, Bob has {queue_with_holders('bob')}, and Ana sees {stages('ana')}",
)
