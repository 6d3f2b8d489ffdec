"""Ana has called her own desk. She spends a while in Hill, which has a treaty, closes her app, and comes home. There she writes in her call's thread by
command. Right: it exits with 0, and only her own desk gets the words. It says "You are in hill", times out with the words "waiting", and Hill's desk is
given them as a new call when she is next there. (CONTROL: she runs `status` at home first.)"""

from apps import app, lines, resident, take_plan
from counties import Wifi, appoint, run, start, treaty
from listings import calls
from regions import gateway, region
from rig import CONTROL, finish, until

WORDS = "We are on the roof now"

region(gateway("quay", 0), name="bay"), region(gateway("depot", 1), name="hill")
appoint("bea", "quay", "bay"), appoint("hal", "depot", "hill")
treaty("bay", "hill", "--link", "quay", "depot")
take_plan("bea", of="bay"), take_plan("hal", of="hill"), resident("ana", "quay", "bay")
start("quay", 0, "bay"), start("depot", 1, "hill")
Wifi("bea", 0), Wifi("hal", 1), run("bea"), run("hal")
wifi = Wifi("ana", 0)
app("ana", "call", "The water is rising")
wifi.join(1)
assert lines("ana", "status")[0]["host"]
wifi.join(0)
CONTROL and app("ana", "status")
done = app("ana", "send", "--to", "Emergency call", WORDS, "--timeout-s", 10, must=False)
assert until(lambda: WORDS in calls("bea"), 10)
wifi.join(1), run("ana")
is_astray = until(lambda: calls("hal"), 8)
finish(
    done.returncode == 0 and not is_astray,
    "exit code 0, and no call in Hill",
    f"exit code {done.returncode}; Hill has {calls('hal')}; {done.stderr}",
)
