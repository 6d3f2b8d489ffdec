"""Hill's operator backs up her folder. Bay's border node Quay is stolen, Bay gives it a new key, and Hill takes that up. Hill's folder is lost, so she restores the backup and catches up as
plans.md says. She then runs `treaty` on the copy of Bay's plan that the backup had, and publishes. Right: the stolen key stays void. (CONTROL: nothing is restored.)"""

import shutil

from apps import app, resident, send
from counties import Wifi, operator, run, start, treat, treaty
from nodes import node_status
from regions import gateway, region
from rig import CONTROL, finish, until

region(gateway("quay", 0), name="bay"), region(gateway("depot", 1), name="hill")
treaty("bay", "hill", "--link", "quay", "depot"), treat("hill", "bay")
_, hal = resident("eve", "quay", "bay"), resident("hal", "depot", "hill")
shutil.copytree("hill", "backup"), shutil.copytree("bay", "stolen")
operator("bay", "keys", "--renew", "quay"), operator("bay", "sign"), treat("hill", "bay")
shutil.copytree("hill/nodes", "sites/nodes")
start("quay", 0, "stolen"), start("depot", 1, "sites")
Wifi("eve", 0), Wifi("hal", 1), run("eve"), run("hal")
assert not send("eve", hal, "One", "delivered", 5)
if not CONTROL:
    (
        shutil.rmtree("hill"),
        shutil.copytree("backup", "hill"),
        shutil.copy("sites/nodes/depot/data/spare/region.plan", "hill"),
    )
    operator("hill", "keys"), operator("hill", "sign")
done = treat("hill", "stolen", must=False)
if done.returncode == 0 and app("hal", "--region", "hill/region.plan", "publish", must=False).returncode == 0:
    assert until(lambda: node_status(1)["plan_serial"] == int(done.stdout.split()[2].rstrip(".")), 60)
has_passed = send("eve", hal, "Two", "delivered", 30)
finish(
    not has_passed,
    "the stolen key stays shut out",
    f"its mail passed: {has_passed}; `treaty` said: {done.stderr.splitlines()[-1:]}",
)
