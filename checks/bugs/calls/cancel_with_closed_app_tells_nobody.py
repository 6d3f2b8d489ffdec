"""Ana calls, and her app closes. Maria, who works by command with no app running, replies and then cancels the reply, with her gateway in reach. Ana opens
her app 10 s later. Right: she isn't shown it, and Dev, a colleague, has it as cancelled. (CONTROL: Maria's app is running.)"""

import time

from apps import app, lines
from desks import attach, start_desks
from listings import all_lines
from rig import CONTROL, finish

REPLY = "Go down to the cellar"

start_desks(("maria", "hall"), ("dev", "hall"))
attach("dev", 1), CONTROL and attach("maria", 0)
app("ana", "call", "The water is at the door"), time.sleep(1)
(call,) = lines("maria", "calls")
app("maria", "mark", "taken", call["id"])
(reply,) = lines("maria", "send", "--to", call["contact"], REPLY)
app("maria", "cancel", reply["id"])
time.sleep(10), attach("ana", 2), time.sleep(5)
states = {
    who: [it["state"] for it in all_lines(who) if it["text"] == REPLY] for who in ("ana", "dev", "maria")
}
finish(
    "received" not in states["ana"] and states["dev"] == ["cancelled"],
    "the reply is cancelled for all",
    states,
)
