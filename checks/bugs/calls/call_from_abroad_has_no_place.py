"""Ana of Bay calls for help with no gateway in reach, and her app then finds one in Hill, which has a treaty with Bay. The call travels to Bay's
desk. Right: the desk sees her gateway, or at least that it is in Hill. (CONTROL: the gateway that she finds is Bay's.)"""

from apps import app, lines, resident, take_plan
from counties import Wifi, appoint, run, start, treaty
from regions import gateway, region
from rig import CONTROL, finish, until

region(gateway("quay", 0), name="bay"), region(gateway("depot", 1), name="hill")
appoint("bea", "quay", "bay")
treaty("bay", "hill", "--link", "quay", "depot")
take_plan("bea", of="bay"), resident("ana", "quay", "bay")
start("quay", 0, "bay"), start("depot", 1, "hill")
wifi, _ = Wifi("ana"), Wifi("bea", 0)
run("bea"), run("ana"), app("ana", "call", "Our car is in the water", "--until", "waiting")
wifi.join(0 if CONTROL else 1)
assert until(lambda: lines("bea", "calls"), 60)
place = until(lambda: lines("bea", "calls")[0]["call"]["gateway"] or "hill" in str(lines("bea", "calls")), 15)
finish(
    place,
    "the desk sees where the call came from",
    f"its gateway is {lines('bea', 'calls')[0]['call']['gateway']}",
)
