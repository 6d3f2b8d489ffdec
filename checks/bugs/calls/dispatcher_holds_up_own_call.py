"""Maria, a dispatcher, calls for help. Her colleague's laptop is on, and his chair is empty. She stays at her page, and touches it now and then as she waits.
Her touches count as a person who has her call before them, so it never goes to the staffed desk next door. Right: it goes on after a minute. (Control: she doesn't touch her page.)"""

import time

from apps import app
from commands import answer_to
from desks import attach, queue, start_desks
from rig import CONTROL, finish, until

start_desks(("maria", "hall"), ("dev", "hall"), ("tom", "hill"))
attach("maria", 0), attach("dev", 1), attach("tom", 2)
time.sleep(5)
app("maria", "call", "The roof has come down, and I am trapped")


def has_gone_on():
    if not CONTROL:
        answer_to("maria", "attend")
    time.sleep(20)
    return queue("tom")


finish(
    until(has_gone_on, 240),
    "the staffed desk has her call",
    f"it has {queue('tom')}, and the empty one {queue('dev')}",
)
