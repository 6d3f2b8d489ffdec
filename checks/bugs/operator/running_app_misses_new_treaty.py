"""Ana of Bay has fled to Hill, and leaves her app running on a shelter's Wi-Fi. The two counties then sign a treaty, with vouchers, and publish it.
Ben writes to her. Right: her app learns of the treaty from Hill's plan, and she gets his text. (CONTROL: she restarts her app.)"""

import shutil
import time

from apps import app, lines, resident, send
from commands import status
from counties import Wifi, run, start, treaty
from regions import gateway, region
from rig import CONTROL, finish, stop, until

region(gateway("quay", 0), name="bay"), region(gateway("depot", 1), name="hill")
ana, _, hal = resident("ana", "quay", "bay"), resident("ben", "quay", "bay"), resident("hal", "depot", "hill")
for i, (name, of) in enumerate([("quay", "bay"), ("depot", "hill")]):
    shutil.copytree(f"{of}/nodes/{name}", f"sites/nodes/{name}")
    start(name, i, "sites")
Wifi("ana", 1), Wifi("ben", 0), Wifi("hal", 1), run("ben"), run("hal")
hers = run("ana")
assert until(lambda: status("ana")["detour"], 60)
treaty("bay", "hill", "--link", "quay", "depot")
app("ben", "--region", "bay/region.plan", "publish"), app("hal", "--region", "hill/region.plan", "publish")
assert send("ben", hal, "Is the border open?", "delivered", 90)
if CONTROL:
    stop(hers), run("ana")
assert send("ben", ana, "Are you safe?", "saved")
has_it = bool(until(lambda: time.sleep(2) or lines("ana", "list"), 240))
seen = status("ana")
finish(
    has_it,
    "Ana gets his text within 4 minutes",
    f"{has_it}; she reads: {seen['network']['text']}; detour: {seen['detour']}",
)
