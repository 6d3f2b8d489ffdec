"""Bay has treaties with Hill and Vale, and its operator backs up her folder. Hill then builds the gateway Dam, and the two open their only
border there. She restores the folder, and catches up as plans.md says, with her up-to-date region file. She then gives `treaty` Vale's plan,
and after that Hill's latest, and publishes. Right: the border stays open. (CONTROL: the folder is not restored.)"""

import shutil
import time

from apps import app, resident, send
from counties import Wifi, operator, run, start, treat, treaty
from nodes import node_status
from regions import gateway, link, region
from rig import CONTROL, finish

(
    region(gateway("quay", 0), name="bay"),
    region(gateway("depot", 1), name="hill"),
    region(gateway("mill", 2), name="vale"),
)
treaty("bay", "hill"), treaty("bay", "vale", "--link", "quay", "mill")
shutil.copytree("bay", "backup")
open("hill.toml", "a").write("\n" + gateway("dam", 3) + link("depot", "dam"))
operator("hill", "keys"), operator("hill", "sign")
treaty("bay", "hill", "--link", "quay", "dam")
shutil.copytree("bay", "pi")
ana, hal = resident("ana", "quay", "bay"), resident("hal", "dam", "hill")
start("quay", 0, "pi"), start("dam", 3, "hill")
Wifi("ana", 0), Wifi("hal", 3), run("ana"), run("hal")
assert send("ana", hal, "Hello", "delivered", 60)

if not CONTROL:
    shutil.rmtree("bay"), shutil.copytree("backup", "bay")
    shutil.copy("pi/nodes/quay/data/spare/region.plan", "bay/region.plan")
operator("bay", "keys"), operator("bay", "sign")
for county in ("vale", "hill"):
    said = treat("bay", county)
    print(said.stdout + said.stderr)
app("ana", "--region", "bay/region.plan", "publish")
time.sleep(25)
finish(
    send("ana", hal, "The dam has gone", "delivered", 60, "--emergency"),
    "the emergency crosses the border, which nobody has closed",
    f"Quay says {[it['cause'] for it in node_status(0)['problems']]}; the last `treaty` said {said.stdout + said.stderr}",
)
