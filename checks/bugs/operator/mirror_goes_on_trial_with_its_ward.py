"""A gateway has one neighbour as its mirror, and names another once it has restarted to try a release. The first still has its
copies, and must wait for that trial to end. In the control the trial is over by then."""

from pathlib import Path

from regions import gateway, link
from releases import keyed_region, launch, release, report, stage
from rig import CONTROL, finish, harbor, stop, until

names = ["ward", "east", "west", "hall", "barn"]
# East and west prefer mirrors on their own Wi-Fi.
fibers = [link("ward", name).replace("wifi", "fiber") for name in ("east", "west")]
wifi = [link(name, "hall") for name in ("east", "west", "barn")]
keyed_region(*[gateway(name, i) for i, name in enumerate(names)], *fibers, *wifi)


def mirror() -> str | None:
    return report(0).get("node", {}).get("mirror")


launchers = {name: launch(name) for name in names}
assert until(lambda: [it["up"] for it in report(0).get("node", {}).get("links", [])] == [True] * 2, 120)
preferred = until(mirror, 60)
holder = "west" if preferred == "east" else "east"
at = names.index(holder)
stop(launchers[preferred])
assert until(lambda: mirror() == holder, 120)
stop(launchers["ward"], launchers[holder])
launch(preferred)

# The ward's trial lasts for as long as its launcher hears nothing of it.
mute = "mkfifo held; (until [ -e heard ]; do sleep 0.2; done; exec cat) <held & exec >held"
program = release(1, first=f'case "$2" in */ward/*) {mute};; esac')
assert until(lambda: harbor("release", "publish", "cove", program, must=False).returncode == 0, 60)
assert until(lambda: sum(stage(i) == (1, "running") for i in range(5)) == 3, 240)
launch("ward")
assert until(lambda: stage(0) == (1, "on_trial"), 120)
if CONTROL:
    Path("heard").touch()
    assert until(lambda: stage(0) != (1, "on_trial"), 120)
launch(holder)
assert until(lambda: stage(at)[0] == 1, 120)
together = until(lambda: stage(0) == stage(at) == stage(0) == (1, "on_trial"), 25)
Path("heard").touch()
follows = until(lambda: stage(at) == (1, "running"), 120)
finish(
    follows and not together, "the mirror waits, and then follows", f"together={together}, follows={follows}"
)
