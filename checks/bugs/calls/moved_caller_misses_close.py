"""Ana writes a call with no gateway, and moves to a safer app. The call goes, and Maria answers it, closes it and ends her shift. Ana's new app is lost, and she restores the move's backup again.
The call goes again, to Tom's desk, which has it as closed. Right: she is not told that it is open at his desk. (CONTROL: Maria stays on shift.)"""

import base64
import shutil
import time

from apps import app, lines, page, resident, send
from commands import answer_to
from desks import appoint_desks, attach, queue, stages
from nodes import start_first
from regions import gateway, link, region
from rig import CONTROL, finish, stop, until


def move_in(i):
    shutil.rmtree("ana")
    app("ana", "restore", "move.bak", input="a long passphrase\n")
    return attach("ana", i)


region(gateway("hall", 0), gateway("hill", 1), link("hall", "hill"))
appoint_desks({"maria": "hall", "tom": "hill"}), resident("ana", "hall")
app("ana", "call", "My father can't breathe", "--until", "waiting")
old = page("ana", 0)
open("move.bak", "wb").write(base64.b64decode(answer_to("ana", "move_out", passphrase="a long passphrase")))
stop(old), start_first("hall", "hill")
maria, _, ana = attach("maria", 1), attach("tom", 2), move_in(3)
for call in until(lambda: lines("maria", "calls"), 10):
    assert send("maria", call["contact"], "Take him to the school")
    app("maria", "mark", "closed", call["id"])
time.sleep(4), stop(ana)
if not CONTROL:
    stop(maria)
move_in(4), time.sleep(10)
finish(
    until(lambda: stages("ana")[0][0] != "shown" or time.sleep(2), 60),
    "she is not told that a desk shows her closed call",
    f"she sees {stages('ana')}, and Tom has {queue('tom')}",
)
