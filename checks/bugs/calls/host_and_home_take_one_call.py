"""Ana calls with no gateway, and then comes to a shelter in Hill, which has a treaty. Her app gives the call to Hill's desk and to her own, and each takes it.
Right: each finds out, or is at least told that another desk may have it. Both send help unawares, with the border open. (CONTROL: she comes to her own gateway.)"""

import time

from apps import app, lines, resident, take_plan
from counties import Wifi, appoint, county, run, start, treaty
from desks import queue_with_holders
from listings import calls
from rig import CONTROL, finish, until

county("bay", "quay", 0), county("hill", "depot", 1)
appoint("bea", "quay", "bay"), appoint("hal", "depot", "hill")
treaty("bay", "hill", "--link", "quay", "depot")
take_plan("bea", of="bay"), take_plan("hal", of="hill"), resident("ana", "quay", "bay")
start("quay", 0, "bay"), start("depot", 1, "hill")
Wifi("bea", 0), Wifi("hal", 1), run("bea"), run("hal")
wifi = Wifi("ana")
run("ana")
app("ana", "call", "We are on the roof", "--at", "44.31,-68.01", "--until", "waiting")
wifi.join(0 if CONTROL else 1)
assert until(lambda: calls("bea"), 60)
takers = ["bea", "hal"] if until(lambda: calls("hal"), 15) else ["bea"]
for who in takers:
    app(who, "mark", "taken", lines(who, "calls")[0]["id"])


def is_warned(who):
    return any(
        it["call"]["may_be_elsewhere"] or it["call"]["elsewhere"] or len(it["call"]["by"]) > 1
        for it in lines(who, "calls")
    )


finish(
    len(takers) == 1 or until(lambda: time.sleep(1) or all(map(is_warned, takers)), 45),
    "one desk has the call, or each is warned of the other",
    f"Bea has {queue_with_holders('bea')}, and Hal {queue_with_holders('hal')}; warned: {list(map(is_warned, takers))}; positions: {[lines(it, 'calls')[0]['call']['position'] for it in takers]}",
)
