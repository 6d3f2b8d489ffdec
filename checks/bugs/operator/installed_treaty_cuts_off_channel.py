"""Bay signs a treaty that lets Hill's Depot onto its channel, which keeps its name and tuning. Every node is on. Bay's operator installs
Quay's new files, and restarts it. Ana, at the radio node Isle, then sends Ben at Quay an emergency. Right: Isle gets the plan by radio, and Ben
the emergency. (CONTROL: the border is a link.)"""

import re
import shutil
import time

from apps import lines, resident, send
from counties import Wifi, operator, run, start, treat
from nodes import node_status
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish, stop, until

AIR = f"127.0.0.1:{BASE + 18}"

Air(BASE + 18)
radio = modem(tcp=AIR).replace('dialect = "kiss-ackmode"\n', "")
nodes = gateway("quay", 0) + radio, gateway("isle", 1, kind="radio") + radio
(
    region(*nodes, channel("quay", "isle") + 'modem = "kiss-ackmode"\n', name="bay"),
    region(gateway("depot", 2), name="hill"),
)
_, ben = resident("ana", "isle", "bay"), resident("ben", "quay", "bay")
# Each node has its own machine, and so its own copy of its files.
shutil.copytree("bay/nodes", "sites/nodes")
(
    treat("bay", "hill", *(["--link", "quay", "depot"] if CONTROL else ["--share", "bay", "depot"])),
    treat("hill", "bay"),
)
text = open("hill.toml").read()
open("hill.toml", "w").write(re.sub(r'(device|tcp) = ".*"', f'tcp = "{AIR}"', text))
operator("hill", "sign")
serial = int(treat("bay", "hill").stdout.split()[2].rstrip("."))
quay = start("quay", 0, "sites")
start("isle", 1, "sites"), start("depot", 2, "hill")
Wifi("ben", 0), Wifi("ana", 1), run("ben"), run("ana")
assert send("ana", ben, "Hello", "delivered", 60)
stop(quay)
shutil.copytree("bay/nodes/quay", "sites/nodes/quay", dirs_exist_ok=True)
start("quay", 0, "sites")
time.sleep(10)
began = time.monotonic()
assert send("ana", ben, "Trapped upstairs", "saved", 30, "--emergency")
is_shown = bool(until(lambda: time.sleep(2) or "Trapped" in str(lines("ben", "list")), 420))
finish(
    is_shown,
    "Isle takes up the plan, and its emergency arrives",
    f"after {time.monotonic() - began:.0f} s it has the plan: {node_status(1)['plan_serial'] == serial}; shown: {is_shown}; "
    f"Quay and Isle drop {[node_status(i)['node']['radio']['drops'] for i in (0, 1)]}",
)
