"""Four nodes get a release that crashes at its start. Two try it and go back, and the others hold it back. A fifth, which is alone,
gets one by stick that hangs, and goes back too. All then take the next. In the control the releases are sound."""

from pathlib import Path

from regions import gateway, link
from releases import launch, release, report, stage, watch
from rig import BASE, CONTROL, finish, harbor, until

names = ["hall", "hill", "farm", "quay", "isle"]
nodes = [gateway(name, i) for i, name in enumerate(names)]
links = [link(name, "hall") for name in names[1:4]]
Path("cove.toml").write_text('name = "cove"\n' + "".join(nodes + links))
harbor("release", "key", "cove.toml", "release.key"), harbor("region", "keys", "cove.toml", "cove")
harbor("region", "sign", "cove.toml", "cove", "--allow-unreachable")
launchers = [launch(name) for name in names]
assert until(lambda: all(map(report, range(5))) and watch(0).count(" up ") == 4, 120)

Path("stick").mkdir()
Path(release(1, first="" if CONTROL else "exec sleep 600")).rename("stick/1.release")
harbor("import", "cove/nodes/isle/node.toml", "stick")
harbor("release", "publish", "cove", release(2, first="" if CONTROL else "exit 101"), f"127.0.0.1:{BASE}")
ends = [(2, "running")] * 4 if CONTROL else [(2, "held_back")] * 2 + [(2, "went_back")] * 2
has_ended = until(lambda: sorted(map(stage, range(4))) == ends, 240)
is_shown = CONTROL or until(lambda: watch(0).count("it went back from release 2") == 2, 60)

harbor("release", "publish", "cove", release(3), f"127.0.0.1:{BASE}")
has_hung = CONTROL or until(lambda: "because it hung" in str(report(4).get("problems")), 240)
harbor("export", "cove/nodes/hall/node.toml", "stick", "--to", "isle")
harbor("import", "cove/nodes/isle/node.toml", "stick")
is_mended = until(lambda: all(stage(i) == (3, "running") for i in range(5)), 300)
finish(
    has_ended and is_shown and has_hung and is_mended and all(it.poll() is None for it in launchers),
    "every node that tries a bad release goes back, and all take the next",
    f"ended={has_ended}, shown={is_shown}, hung={has_hung}, mended={is_mended}: {[stage(i) for i in range(5)]}",
)
