"""The real program is signed and published to two nodes, and runs from their slots, also after a power cut. Releases that are
unsigned, damaged, older or under another key are refused. In the control nothing bad is offered."""

import shutil
from pathlib import Path

from regions import gateway, link
from releases import keyed_region, launch, release, report, stage, watch
from rig import CONTROL, HARBOR, finish, harbor, kill, until


def is_refused(file: str, why: str) -> bool:
    """By `publish`, and from a stick."""
    shutil.rmtree("stick", ignore_errors=True), Path("stick").mkdir(), shutil.copy(file, "stick/it.release")
    published = harbor("release", "publish", "cove", file, must=False)
    imported = harbor("import", "cove/nodes/hill/node.toml", "stick", must=False)
    return published.returncode == 1 and why in published.stderr and "The node has" not in imported.stdout


keyed_region(gateway("hall", 0), gateway("hill", 1), link("hall", "hill"))
nodes = [launch("hall"), launch("hill")]
assert until(lambda: report(0) and report(1), 120)
harbor("release", "sign", "release.key", HARBOR, "--number", 5, "--trial-s", 2, timeout=600)
harbor("release", "publish", "cove", "5.release")
runs = until(lambda: stage(0) == stage(1) == (5, "running"), 400)
is_shown = until(lambda: "Release 5: 2 of 2 nodes have it, and it runs on 2." in watch(0), 60)

refusals = []
if not CONTROL:
    Path("damaged").write_bytes(Path(release(6)).read_bytes()[:-1] + b"?")
    shutil.copy("cove.toml", "other.toml"), harbor("release", "key", "other.toml", "other.key", "--replace")
    offers = {
        "program": "not a signed",
        "damaged": "damaged",
        release(4): "higher",
        release(7, key="other.key"): "not signed",
    }
    refusals = [is_refused(file, why) for file, why in offers.items()]

kill(nodes[1])
assert until(lambda: not report(1), 60)
hill = launch("hill")
is_kept = (
    until(lambda: stage(1) == (5, "running"), 120)
    and Path("cove/nodes/hill/releases/harbor").resolve().name == "5.program"
)
hill.terminate()
is_stopped = hill.wait() == 0 and not report(1)
finish(
    runs and is_shown and all(refusals) and is_kept and is_stopped,
    "both run the release and keep it, and bad ones are refused",
    f"runs={runs}, shown={is_shown}, refusals={refusals}, kept={is_kept}, stopped={is_stopped}",
)
