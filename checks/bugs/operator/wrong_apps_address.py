"""A plan has a typing mistake in a gateway's `apps` address, and the next plan mends it. An app that took the bad plan must still dial the old address,
and get the mending plan and its mail there."""

import shutil
import signal

from apps import lines, page, resident, send
from nodes import node, node_status
from regions import gateway, region
from rig import BASE, CONTROL, finish, harbor, until

region(gateway("town", 0))
ana, ben = resident("ana", "town"), resident("ben", "town")
shutil.copytree(
    "cove/nodes", "sites/nodes"
)  # The node has its own machine, and goes on listening where it did.
town = node("town", "sites")
assert until(lambda: node_status(0), 10) and send("ben", ana, "Hello", "saved") and lines("ana", "list")


def reload(text):
    open("cove.toml", "w").write(text)
    serial = int(harbor("region", "sign", "cove.toml", "cove").stdout.split()[2].rstrip("."))
    shutil.copy("cove/region.plan", "sites/nodes/town/region.plan")
    town.send_signal(signal.SIGHUP)
    assert until(lambda: node_status(0)["plan_serial"] == serial, 30)
    return serial


good = open("cove.toml").read()
bad = reload(good if CONTROL else good.replace(f':{BASE + 1}"', f':{BASE + 9}"'))
assert until(lambda: lines("ana", "status")[0]["plan"] == bad, 20)
mended = reload(good)
assert send("ben", ana, "The ferry leaves at six", "saved")
page("ana", 0)
ok = until(lambda: lines("ana", "status")[0]["plan"] == mended and len(lines("ana", "list", ben)) == 2, 90)
finish(
    ok,
    "the app has the mending plan and the text within 90 s",
    f"{bool(ok)}: {lines('ana', 'status')[0]['network']['text']}",
)
