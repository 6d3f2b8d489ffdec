"""Maria gives a call to a crew, loses her laptop, and restores a backup from before the job. The crew answers "Job done".
Right: the call's log has that answer. (Control: her backup is from after the job.)"""

from apps import app, lines, resident
from desks import attach, queue, start_desks
from listings import received
from rig import CONTROL, finish, kill, until

PASSPHRASE = "seven green herring boxes\n"


def events():
    return [it["event"] for caller in lines("new", "call-log") for it in caller["events"]]


start_desks(("maria", "hall"))
app("maria", "add", resident("boat", "hall")), app("boat", "add", app("maria", "card").stdout.strip())
laptop, _ = attach("maria", 0), attach("boat", 1)
app("ana", "call", "We are on the roof")
call = lines("maria", "calls")[0]["id"]
app("maria", "mark", "taken", call)
if not CONTROL:
    app("maria", "backup", "backup", input=PASSPHRASE)
app("maria", "crew", call, "boat")
job = until(lambda: received("boat", "maria"), 60)[0]["id"]
if CONTROL:
    app("maria", "backup", "backup", input=PASSPHRASE)
kill(laptop)
app("new", "restore", "backup", input=PASSPHRASE)
attach("new", 2)
assert until(lambda: "crew_sent" in events(), 60)
app("boat", "job", "done", job)
finish(
    until(lambda: "crew_done" in events(), 30),
    "the call's log has the crew's answer",
    f"her log has {events()}, and her queue is {queue('new')}",
)
