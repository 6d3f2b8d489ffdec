"""A gateway has run for four days, is restarted with no mail, and then saves a text. One byte of an old list of removals in its log rots.
Only that record should be lost, and the text should be delivered. In the control no byte rots. Needs libfaketime, which makes the days pass."""

import glob
import time

from apps import app, lines, page, resident
from clocks import later_clocks
from nodes import node_status
from regions import gateway, region
from rig import CONTROL, finish, kill, spawn, stop, until

# The monotonic clock moves too, as it does when time really passes.


env = later_clocks(0)
region(gateway("quay", 0))
ana, ben, cai, dee = (resident(who, "quay") for who in ("ana", "ben", "cai", "dee"))


def start():
    return (
        spawn("quay", "node", "cove/nodes/quay/node.toml", env=env),
        until(lambda: node_status(0), 10),
    )[0]


quay = start()
later_clocks(96)
assert until(lambda: node_status(0)["uptime_s"] > 95 * 3600, 10)
for who in ("ana", "ben", "cai", "dee"):
    app(who, "status", env=env)
for n in range(3):
    app("cai", "send", "--to", dee, f"Old chat {n}", env=env)
phones = [page("cai", 0, env=env), page("dee", 1, env=env)]
assert until(lambda: [m["state"] for m in lines("cai", "list", dee)] == ["delivered"] * 3, 20)
assert until(lambda: time.sleep(3) or node_status(0)["node"]["store"]["bundles"] == 0, 20)
for each in phones + [quay]:
    stop(each)
(log,) = glob.glob("cove/nodes/quay/data/*.log")
old, at, last = open(log, "rb").read(), 0, {}
while at < len(old):  # The frames of docs/internals/formats.md: for each key, the list that last removed it.
    end = at + 14 + int.from_bytes(old[at + 4 : at + 7], "little")
    last.update({old[k : k + 3]: end - 1 for k in range(at + 14, end, 3)} if old[at] == 0xF6 else {})
    at = end
quay = start()
assert app("ana", "send", "--to", ben, "We are at the school", env=env).returncode == 0
kill(quay)
if not CONTROL:
    with open(log, "r+b") as file:
        file.seek(place := last[max(last)])
        file.write(bytes([old[place] ^ 1]))
quay = start()
page("ben", 2, env=env)
is_shown = until(lambda: lines("ben", "list", ana), 30)
finish(
    is_shown,
    "the text, saved seconds ago in an intact record, is shown",
    f"shown={bool(is_shown)}; drops {node_status(0)['node']['drops']}",
)
