"""Bay's border node Quay is stolen, and Hill's operator revokes that guest in a hurry, and publishes. Later they put back an old copy of the
region file, which `sign` refuses, and run `treaty` with the plan of Bay's that they already had. Right: Hill's gateway still takes nothing
from Quay, as an old copy brings nobody back. (CONTROL: the region file is the latest.)"""

import shutil

from apps import app, resident, send
from counties import Wifi, operator, run, start, treat, treaty
from nodes import node_status
from regions import gateway, region
from rig import CONTROL, finish, harbor, until


def publish(signed):
    if (
        signed.returncode == 0
        and app("hal", "--region", "hill/region.plan", "publish", must=False).returncode == 0
    ):
        assert until(lambda: node_status(1)["plan_serial"] == int(signed.stdout.split()[2].rstrip(".")), 60)


region(gateway("quay", 0), name="bay"), region(gateway("depot", 1), name="hill")
treaty("bay", "hill", "--link", "quay", "depot"), treat("hill", "bay")
_, hal = resident("eve", "quay", "bay"), resident("hal", "depot", "hill")
shutil.copy("hill.toml", "old.toml"), shutil.copytree("hill/nodes", "sites/nodes")
start("quay", 0, "bay"), start("depot", 1, "sites")
Wifi("eve", 0), Wifi("hal", 1), run("eve"), run("hal")
harbor("region", "revoke", "hill.toml", "quay (bay)"), publish(operator("hill", "sign"))
assert not send("eve", hal, "One", "delivered", 10)
if not CONTROL:
    shutil.copy("old.toml", "hill.toml")
    assert operator("hill", "sign", must=False).returncode != 0
publish(done := treat("hill", "bay", must=False))
has_passed = send("eve", hal, "Two", "delivered", 45)
finish(
    not has_passed,
    "the revoked guest stays shut out",
    f"its mail passed: {has_passed}; `treaty` said: {done.stderr.splitlines()[-1:]}",
)
