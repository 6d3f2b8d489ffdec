"""Ana's text is saved, and she leaves. Ben is restored from a backup of before they met, and never gets it, though no node
failed, and nobody is told. Right: he gets it."""

import os
import time

from rig import app, finish, gateway, lines, node, node_status, page, region, resident, send, until

region(gateway("hall", 0))
node("hall")
assert until(lambda: node_status(0), 20)
ana, ben = resident("ana", "hall"), resident("ben", "hall")
app("ben", "backup", "ben.backup", input="correct horse battery\n")
phones = [page("ana", 0), page("ben", 1)]
assert send("ana", ben, "hello")
time.sleep(3)
phones[1].terminate(), phones[1].wait()
assert send("ana", ben, "the road is open", "saved")
if not os.environ.get("CONTROL"):
    phones[0].terminate(), phones[0].wait()
app("new", "restore", "ben.backup", input="correct horse battery\n")
page("new", 2)


def shown():
    return [
        line["text"]
        for talk in lines("new", "list")
        for line in lines("new", "list", talk["key"])
        if line["text"]
    ]


finish(until(lambda: "the road is open" in shown(), 120), "Ben has the saved text", f"he has {shown()}")
