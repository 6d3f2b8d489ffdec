"""Ana cancels a text while the gateway's "saved" is on its way to her. The text must end as cancelled, or be delivered.
It must not stand as Saved for good, with no node holding it. (CONTROL: she cancels after "saved" has come.)"""

import json
import time

from apps import app, friends, lines, page
from clocks import wrong_clock
from nodes import node
from proxies import FarWifi
from regions import gateway, region
from rig import CONTROL, finish, kill, spawn, until

region(gateway("quay", 0))
wifi = FarWifi()
ana, ben = friends("quay", "quay")
quay = node("quay")
first = page("ana", 0)
assert until(lambda: app("ana", "status", must=False).returncode == 0, 10)
wifi.delay_s = 0.5
sent = json.loads(app("ana", "send", "--to", "ben", "--until", "waiting", "Meet at the school").stdout)
time.sleep(4 if CONTROL else 1.4)
answer = json.loads(app("ana", "cancel", sent["id"]).stdout)["state"]
time.sleep(4)
wifi.delay_s = 0
soon = lines("ana", "list", "ben")[0]["state"]
again = json.loads(app("ana", "cancel", sent["id"]).stdout)["state"]
other = page("ben", 1)
time.sleep(15)
shown = len(lines("ben", "list", "ana"))
# Four days pass for everyone, with everything switched off.
for child in [quay, first, other]:
    kill(child)
env = wrong_clock("+4d")
spawn("quay", "node", "cove/nodes/quay/node.toml", env=env), page("ana", 2, env=env), page("ben", 3, env=env)
assert until(lambda: app("ana", "status", must=False).returncode == 0, 15)
time.sleep(5)
late = lines("ana", "list", "ben")[0]["state"]
finish(
    late in ["cancelled", "delivered", "expired"] and again != "saved",
    "it stays cancelled, or is delivered",
    f"`cancel` answered {answer}; 4 s later it is {soon}; a second `cancel` answers {again}; Ben has {shown} lines; after four days it is {late}",
)
