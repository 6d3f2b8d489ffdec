"""Maria, the only dispatcher at Hall, takes and answers the call of Ana, who uses Hall's gateway. Maria stops her app for five seconds,
and meanwhile Ana writes more. If that comes to Olga at the next desk as a new call, she takes it.
Right: Maria gets the new words. If Olga has any of the call she has all of it, and both see who has it. (Control: Maria's app is back before Ana writes.)"""

import os
import time

from apps import app, lines, page, send
from desks import attach, start_desks
from rig import CONTROL, finish, stop, until

WORDS = ["Father fell at 12 Elm St, he is awake", "He has stopped breathing"]

start_desks(("maria", "hall"), ("olga", "hill"))
maria, _, _ = attach("maria", 0), attach("olga", 1), attach("ana", 2)
time.sleep(3)

app("ana", "call", WORDS[0])
call = lines("maria", "calls")[0]
app("maria", "mark", "taken", call["id"])
assert send("maria", call["contact"], "An ambulance is on its way")
time.sleep(3)


def start_again():
    os.remove("maria.log"), page("maria", 0)
    assert until(lambda: app("maria", "status", must=False).returncode == 0, 20)


stop(maria)
back = time.monotonic() + 5
if CONTROL:
    time.sleep(5), start_again(), time.sleep(2)
app("ana", "call", "--until", "saved", WORDS[1])
new = until(
    lambda: [it["id"] for it in lines("olga", "calls") if it["text"] == WORDS[1] and not it["call"]["by"]], 4
)
if new:
    app("olga", "mark", "taken", *new, must=False)
if not CONTROL:
    time.sleep(max(0, back - time.monotonic())), start_again()


def sees(who):
    """The words of the call, and who has taken any of them."""
    calls = lines(who, "calls")
    return sorted(it["text"] for it in calls), sorted(
        {name for it in calls if it["call"]["stage"] == "taken" for name in it["call"]["by"]}
    )


def is_whole():
    hers, olgas = sees("maria"), sees("olga")
    return hers[0] == WORDS and hers[1] and (not olgas[0] or olgas == hers)


finish(
    until(is_whole, 210),
    "Maria has the whole call, and Olga has none of it or sees the same",
    "Maria has {}, taken by {}; Olga has {}, taken by {}".format(*sees("maria"), *sees("olga")),
)
