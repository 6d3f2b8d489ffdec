"""Bay has two border links with Hill, one at its quay and one on its isle. A storm cuts both of the isle's links, and the quay keeps its border.
Ana on the isle sends Hal in Hill an emergency, and a stick goes to and fro between the isle and the quay, with `--all`.
Right: it arrives. (CONTROL: the isle never had a border link.)"""

import os
import time

from apps import resident, send
from counties import Reach, Wifi, run, start, treaty
from listings import texts
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, harbor

region(gateway("quay", 0), gateway("isle", 1), link("isle", "quay"), name="bay")
region(gateway("depot", 2), name="hill")
treaty("bay", "hill", "--link", "quay", "depot", *([] if CONTROL else ["--link", "isle", "depot"]))
ana, hal = resident("ana", "isle", "bay"), resident("hal", "depot", "hill")
cable, border = Reach(BASE), Reach(BASE + 6)
start("quay", 0, "bay"), start("depot", 2, "hill")
start("isle", 1, "bay", [(BASE, cable.port), (BASE + 6, border.port)])
for who, i in {"ana": 1, "hal": 2}.items():
    Wifi(who, i), run(who)
assert send("hal", ana, "Hello", "delivered", 60)
cable.lead_to(None), border.lead_to(None), time.sleep(10)
assert send("ana", hal, "Mum is hurt", "saved", 20, "--emergency")
time.sleep(5)
assert "Mum is hurt" not in texts("hal", ana), "the isle is not cut off"
said = []
for trip, (source, to) in enumerate([("isle", "quay"), ("quay", "isle")] * 3):
    time.sleep(10), os.mkdir(stick := f"stick{trip}")
    said.append(harbor("export", f"bay/nodes/{source}/node.toml", stick, "--to", to, "--all").stdout)
    harbor("import", f"bay/nodes/{to}/node.toml", stick)
time.sleep(3)
finish(
    "Mum is hurt" in texts("hal", ana),
    "the emergency arrives within three round trips",
    f"Hal has {texts('hal', ana)}; the isle's last export exited with 0, and said {said[-2]}",
)
