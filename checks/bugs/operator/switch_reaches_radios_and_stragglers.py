"""A release is a program with other wire formats. The barn has only a radio, so the switch is refused until a stick has staged it there, and
then the word reaches it by radio. The hill goes back after the switch, and its link comes up no more. The watch says so, and the
hill takes the next release over that link. In the control it doesn't go back."""

import shutil
from pathlib import Path

from desks import appoint_desks
from radios import Air
from regions import channel, gateway, link, modem
from releases import estranged, keyed_region, launch, release, report, stage, watch
from rig import BASE, CONTROL, finish, harbor, until


def switch(*more: object):
    return harbor(
        "release", "switch", "cove", "release.key", "1.release", f"127.0.0.1:{BASE}", *more, must=False
    )


air, radio = Air(BASE + 10), modem(tcp=f"127.0.0.1:{BASE + 10}")
nodes = [gateway("hall", 0) + radio, gateway("hill", 1), gateway("barn", 2) + radio]
keyed_region(*nodes, link("hill", "hall"), channel("hall", "barn"))
appoint_desks({"maria": "hall"})
# The switch signs a plan, which writes the operator's folder again.
shutil.copytree("cove", "sites")
launchers = [launch(name, "sites") for name in ("hall", "hill", "barn")]
assert until(lambda: all(map(report, range(3))), 120)

program, fault = estranged(), "" if CONTROL else 'case "$2" in *hill*) exit 101;; esac'
harbor("release", "publish", "cove", release(1, "99", fault, runs=program), f"127.0.0.1:{BASE}")
assert until(lambda: watch(0).count("waits for the switch") == 2, 120)
refusal = switch()
is_refused = refusal.returncode == 1 and "would cut off barn" in refusal.stderr
Path("stick").mkdir(), harbor("export", "sites/nodes/hill/node.toml", "stick", "--to", "barn")
harbor("import", "sites/nodes/barn/node.toml", "stick")
assert until(lambda: stage(2) == (1, "staged"), 120) and stage(0) == (1, "staged")

assert until(lambda: switch("--in-s", 30).returncode == 0, 120)
has_switched = until(lambda: stage(0) == stage(2) == (1, "running"), 400)
is_shown = CONTROL or until(lambda: "it went back after the switch, as hall knows" in watch(0), 240)
harbor("release", "publish", "cove", release(2, "99", runs=program), f"127.0.0.1:{BASE}")
has_caught_up = until(lambda: stage(1) == (2, "running"), 240)
is_linked = until(lambda: any(it["up"] for it in report(1).get("node", {}).get("links", [])), 120)
finish(
    is_refused and has_switched and is_shown and has_caught_up and is_linked,
    "the switch waits for the barn and reaches it, and the hill is shown and catches up",
    f"refused={is_refused}, switched={has_switched}, shown={is_shown}, caught up={has_caught_up}, linked={is_linked}",
)
