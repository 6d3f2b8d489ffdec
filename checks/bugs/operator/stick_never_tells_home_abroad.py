"""Bay's isle is cut off, and its quay still has its border with Hill. Eva, who is from Hill, then comes to shelter on the isle. Hal in Hill sends her an
emergency. A stick goes to and fro between the isle and the quay, with `--all`.
Right: the stick tells her home where she is, and a later one brings her mail. (CONTROL: she came to the isle before the cut.)"""

import os
import time

from apps import resident, send
from counties import Reach, Wifi, run, start, treaty
from listings import texts
from nodes import node_counts
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, harbor, until

region(gateway("quay", 0), gateway("isle", 1), link("isle", "quay"), name="bay")
region(gateway("depot", 2), name="hill")
treaty("bay", "hill", "--link", "quay", "depot")
hal, eva = resident("hal", "depot", "hill"), resident("eva", "depot", "hill")
cable = Reach(BASE)
start("quay", 0, "bay"), start("isle", 1, "bay", [(BASE, cable.port)]), start("depot", 2, "hill")
Wifi("hal", 2), run("hal")
hers = Wifi("eva", 1 if CONTROL else 2)
run("eva")
assert send("hal", eva, "Hello", "delivered", 60)
cable.lead_to(None), time.sleep(10)
hers.join(1)
assert until(lambda: node_counts(1)["attached_apps"], 40)
assert send("hal", eva, "Stay there", "saved", 20, "--emergency")
said = []
for trip, (source, to) in enumerate([("isle", "quay"), ("quay", "isle")] * 4):
    time.sleep(10), os.mkdir(stick := f"stick{trip}")
    said.append(harbor("export", f"bay/nodes/{source}/node.toml", stick, "--to", to, "--all").stdout)
    harbor("import", f"bay/nodes/{to}/node.toml", stick)
time.sleep(3)
finish(
    "Stay there" in texts("eva", hal),
    "the emergency arrives within four round trips",
    f"Eva has {texts('eva', hal)}; the last exports exited with 0, and said {said[-2:]}",
)
