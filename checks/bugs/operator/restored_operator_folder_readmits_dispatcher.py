"""The operator backs up their folder, as `keys` says to. Later they list a dispatcher, whose laptop is stolen, and revoke that one.
Their disk dies. They restore the folder, and sign and publish the present region file, in which that dispatcher is not listed.
A plan with one desk ends in the key for calls (32 bytes), a count (1), a share (32) and a signature (64).
In the control, the folder is never lost. Needs unshare and ip."""

import os
import shutil
import time

import isolated  # noqa: F401
from apps import app, resident
from nodes import node_status
from regions import gateway, region
from rig import CONTROL, finish, harbor, spawn, until


def sign(desks):
    time.sleep(1.1)
    harbor("region", "sign", "cove.toml", "cove")
    return open("cove/region.plan", "rb").read()[: -64 - 32 * desks - 1][-32:]


region(gateway("quay", 0))
harbor("region", "desk", "cove.toml", "Maria", resident("maria", "quay"))
sign(1)
shutil.copytree("cove", "backup")
harbor("region", "desk", "cove.toml", "Stolen", resident("stolen", "quay"))
stolen_key = sign(2)
harbor("region", "revoke", "cove.toml", "Stolen", "--desk")
assert sign(1) != stolen_key
shutil.copytree("cove/nodes/quay", "installed")
spawn("quay", "node", "installed/node.toml")
assert until(lambda: node_status(0), 10)
resident("ana", "quay")

if not CONTROL:
    shutil.rmtree("cove"), os.rename("backup", "cove")
is_old_key = sign(1) == stolen_key
is_taken = app("ana", "--region", "cove/region.plan", "publish", must=False).returncode == 0
finish(
    not (is_old_key and is_taken),
    "calls are never again sealed to a key that the revoked dispatcher has",
    f"the new plan's key for calls is the one that they have: {is_old_key}; the network takes that plan: {is_taken}",
)
