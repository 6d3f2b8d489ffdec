"""One of Ana's posts to a group never reaches Ben, and a line in the group says so. Ben clears his private conversation
with Ana. Right: the group is as it was. (CONTROL: he clears the one with Cai.)"""

import json
import time

from apps import app, lines, page, send
from commands import try_press
from groups import make_group
from rig import CONTROL, finish, until
from villages import village


def group():
    return [
        it["text"] or it["state"] for it in lines("ben", "list", "family") if it["state"] != "list_changed"
    ]


_, ana, ben, cai = village("ana", "ben", "cai")
app("ben", "add", ana), app("ben", "add", cai)
page("ana", 0)
make_group("ana", "family", ben, cai)
assert send("ana", "family", "First", "saved")
app("ana", "cancel", json.loads(app("ana", "send", "--to", "family", "Second").stdout)["id"])
assert send("ana", "family", "Third", "saved")
time.sleep(2)
page("ben", 1)
before = ["First", "missing", "Third"]
assert until(lambda: group() == before, 30), group()
try_press("ben", do="clear", contact="cai" if CONTROL else "ana", revision=None)
finish(group() == before, f"the group has {before}", group())
