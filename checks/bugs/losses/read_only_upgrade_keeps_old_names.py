"""A gateway has a store that an earlier release wrote. Its card is read-only as the upgraded node first starts, and is then made writable. The node saves a text,
lists no problem, and is stopped. That release's earlier backup is then copied over its folder. Right: the node has as much mail as before.
Needs unshare and mount. (CONTROL: the card is never read-only.)"""

import atexit
import subprocess
from pathlib import Path

[SAMPLE] = (Path(__file__).resolve().parents[3] / "crates/node/core/tests/stores/v2").iterdir()

import isolated  # noqa: F401
from apps import resident, send
from nodes import node, node_status
from regions import gateway, link, region
from rig import CONTROL, TMP, finish, stop, until

DATA = Path(TMP, "cove/nodes/quay/data")
region(gateway("quay", 0), gateway("hill", 1), link("quay", "hill"))
ana, zoe = resident("ana", "quay"), resident("zoe", "quay")
DATA.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "card", DATA], check=True)
atexit.register(subprocess.run, ["umount", "-l", DATA])


def remount(mode):
    subprocess.run(["mount", "-o", f"remount,{mode}", DATA], check=True)


def bundles():
    return until(lambda: node_status(0), 60)["node"]["store"]["bundles"]


(DATA / SAMPLE.name).write_bytes(SAMPLE.read_bytes())
remount("rw" if CONTROL else "ro")
quay = node("quay")
assert bundles() > 0
remount("rw")
assert send("ana", zoe, "The road is open", "saved", 60)
assert until(lambda: not node_status(0)["node"]["store"]["failing"], 60)
before = bundles()
stop(quay)
(DATA / SAMPLE.name).write_bytes(SAMPLE.read_bytes()[:20])
node("quay")
finish(until(lambda: bundles() >= before, 30), f"{before} bundles", bundles())
