"""With no gateway in reach, Ana calls for her father, and types the position of his house. Bay is dark. 15 minutes later she reaches a gateway of Hill,
which has a treaty, and her call is made there. Right: Hill's desk has the position that she gave, with its age if need be. It has only Hill's gateway,
and her own line still shows the position. (CONTROL: 5 minutes. The time passes by a clock that is set back for her first command.)"""

from apps import app, lines, resident, take_plan
from clocks import wrong_clock
from counties import Wifi, appoint, county, run, start, treaty
from listings import calls
from rig import CONTROL, finish, until

county("bay", "quay", 0), county("hill", "depot", 1)
appoint("bea", "quay", "bay"), appoint("hal", "depot", "hill")
treaty("bay", "hill", "--link", "quay", "depot")
take_plan("hal", of="hill"), resident("ana", "quay", "bay"), start("depot", 1, "hill")
wifi, _ = Wifi("ana"), Wifi("hal", 1)
earlier = wrong_clock("-5m" if CONTROL else "-15m")
app(
    "ana",
    "call",
    "My father is trapped at this spot",
    "--at",
    "44.31,-68.01",
    "--until",
    "waiting",
    env=earlier,
)
wifi.join(1), run("hal"), run("ana")
assert until(lambda: calls("hal"), 60)
his, hers = lines("hal", "calls")[0]["call"], lines("ana", "list", "Emergency call")[0]["call"]
finish(
    his["position"],
    "Hill's desk has her position",
    f"it has {his['position']}, and her line has {hers['position']}",
)
