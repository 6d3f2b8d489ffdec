"""Bay's operator backs up her folder, signs a treaty with Hill, and later ends it. She restores the folder, and catches up as plans.md says, with her up-to-date
region file. She then runs the routine `treaty` on the shared folder of plans, which still has Hill's.
Right: only --renew brings that treaty back. (CONTROL: the folder is not restored.)"""

import shutil
import time

from apps import app, resident, send
from counties import Wifi, operator, run, start, treat, treaty
from regions import gateway, region
from rig import CONTROL, finish

(
    region(gateway("quay", 0), name="bay"),
    region(gateway("depot", 1), name="hill"),
    region(gateway("mill", 2), name="vale"),
)
shutil.copytree("bay", "backup")
treaty("bay", "hill", "--link", "quay", "depot"), operator("bay", "end-treaty", "hill")
shutil.copytree("bay", "pi")
ana, hal = resident("ana", "quay", "bay"), resident("hal", "depot", "hill")
start("quay", 0, "pi"), start("depot", 1, "hill")
Wifi("ana", 0), Wifi("hal", 1), run("ana"), run("hal")
if not CONTROL:
    shutil.rmtree("bay"), shutil.copytree("backup", "bay")
    shutil.copy("pi/nodes/quay/data/spare/region.plan", "bay/region.plan")
operator("bay", "keys"), operator("bay", "sign")
said = treat("bay", "hill", "vale/region.plan")
app("ana", "--region", "bay/region.plan", "publish")
time.sleep(20)
finish(
    not send("hal", ana, "Hello again", "delivered", 40),
    "the border stays closed",
    f"mail crosses it; `treaty` said {said.stdout + said.stderr}",
)
