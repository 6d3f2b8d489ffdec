"""Bay's isle is cut off, and its quay still has its border with Hill. Ana on the isle writes to Hal in Hill, and Hal to Eva, who is from Hill and shelters
on the isle. A stick goes to and fro between the isle and the quay, with `--all`.
Right: both emergencies arrive. (CONTROL: Hal and Eva are residents of Bay, with the quay as their home.)"""

import os
import time

from apps import resident, send
from counties import Reach, Wifi, run, start, treaty
from listings import texts
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, harbor

region(gateway("quay", 0), gateway("isle", 1), link("isle", "quay"), name="bay")
region(gateway("depot", 2), name="hill")
treaty("bay", "hill", "--link", "quay", "depot")
home = ("quay", "bay") if CONTROL else ("depot", "hill")
ana, hal, eva = resident("ana", "isle", "bay"), resident("hal", *home), resident("eva", *home)
cable = Reach(BASE)
start("quay", 0, "bay"), start("isle", 1, "bay", [(BASE, cable.port)]), start("depot", 2, "hill")
for who, i in {"ana": 1, "eva": 1, "hal": 0 if CONTROL else 2}.items():
    Wifi(who, i), run(who)
assert send("hal", ana, "Hello", "delivered", 60) and send("hal", eva, "Hello", "delivered", 60)
cable.lead_to(None), time.sleep(10)
assert send("ana", hal, "Mum is hurt", "saved", 20, "--emergency")
assert send("hal", eva, "Stay there", "saved", 20, "--emergency")
said = []
for trip, (source, to) in enumerate([("isle", "quay"), ("quay", "isle")] * 3):
    time.sleep(10), os.mkdir(stick := f"stick{trip}")
    said.append(harbor("export", f"bay/nodes/{source}/node.toml", stick, "--to", to, "--all").stdout)
    harbor("import", f"bay/nodes/{to}/node.toml", stick)
time.sleep(3)
finish(
    "Mum is hurt" in texts("hal", ana) and "Stay there" in texts("eva", hal),
    "both emergencies arrive within three round trips",
    f"Hal has {texts('hal', ana)}, and Eva {texts('eva', hal)}; the last exports exited with 0, and said {said[-2:]}",
)
