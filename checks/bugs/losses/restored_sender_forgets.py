"""Ana's text is saved after her backup. Once she is restored, her gateway drops its copy for repair, so the loss of one other
disk loses the text, and nobody is told. Right: Ben gets it."""

import shutil
import time

from apps import app, lines, page, resident, send
from nodes import node, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, kill, until

region(gateway("hall", 0), gateway("quay", 1), link("hall", "quay"))
hall, quay = node("hall"), node("quay")
assert until(lambda: node_status(0) and node_status(1), 20)
ana, ben = resident("ana", "hall"), resident("ben", "quay")
app("ana", "backup", "ana.backup", input="correct horse battery\n")
assert send("ana", ben, "the road is open", "saved")
if not CONTROL:
    app("new", "restore", "ana.backup", input="correct horse battery\n")
page("ana" if CONTROL else "new", 0)
time.sleep(85)
kill(quay), shutil.rmtree("cove/nodes/quay/data")
node("quay"), page("ben", 1)


def shown():
    return [
        line["text"]
        for talk in lines("ben", "list")
        for line in lines("ben", "list", talk["key"])
        if line["text"]
    ]


finish(bool(until(shown, 200)), "Ben has the saved text", f"he has {shown()}")
