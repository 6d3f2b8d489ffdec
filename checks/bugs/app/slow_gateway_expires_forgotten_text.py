"""Hall's clock is four days slow. Ana's text is saved there after her backup, and waits for Ben. She restores the backup at quay, whose clock is right.
Right: the app does not say within minutes that the text has expired. (CONTROL: hall's clock is right.) Needs libfaketime."""

import time

from apps import PASSPHRASE, app, friends, lines, page, send
from clocks import wrong_clock
from nodes import node, node_counts
from proxies import AccessPoint
from regions import gateway, link, region
from rig import CONTROL, finish, spawn, stop, until

region(gateway("hall", 0), gateway("quay", 1), link("hall", "quay"))
wifi = AccessPoint("hall", 0)
spawn("hall", "node", "cove/nodes/hall/node.toml", env=wrong_clock("+0d" if CONTROL else "-4d")), node("quay")
assert until(lambda: node_counts(0).get("reachable_nodes") == 2, 30)
friends("hall", "hall")
ana = page("ana", 0)
app("ana", "backup", "ana.backup", input=PASSPHRASE)
assert send("ana", "ben", "The road is open", "saved")
time.sleep(2), stop(ana)
app("new", "restore", "ana.backup", input=PASSPHRASE)
wifi.is_up = False
page("new", 1)
assert until(lambda: "quay" in str(lines("new", "status")[0]["gateway"]), 30)


def states():
    return [it["state"] for it in lines("new", "list", "ben")]


until(lambda: time.sleep(2) or "forgotten" in states(), 80)
said = states()
page("ben", 2)
got = until(lambda: [it["text"] for it in lines("ben", "list", "ana") if it["text"]], 20)
finish(
    "forgotten" not in said,
    "no report, as the text is two minutes old",
    f"Ana has {said}, and Ben then gets {got}",
)
