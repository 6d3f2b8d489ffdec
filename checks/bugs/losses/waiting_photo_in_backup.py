"""A photo is "waiting", half uploaded, when Ana makes a backup. She then cancels it, and later restores the backup. A backup's waiting messages
go again only if asked, so Ben should not get it. In the control the photo waits because no gateway is in reach."""

import json
import os
import time

from apps import app, friends, lines, page, send
from nodes import node
from proxies import AccessPoint
from regions import gateway, region
from rig import CONTROL, finish, stop, until

region(gateway("quay", 0))
wifi = AccessPoint("quay", 0)
ana, ben = friends("quay", "quay")
node("quay")
phone, _ = page("ana", 0), page("ben", 1)
assert send("ana", "ben", "Hello")
wifi.bytes_per_s, wifi.is_up = 50_000, not CONTROL
open("private.jpg", "wb").write(os.urandom(3_000_000))
app("ana", "send", "--to", "ben", "--file", "private.jpg", "--until", "waiting")
time.sleep(2)


def photo(who, other):
    return [m for m in lines(who, "list", other) if "private.jpg" in json.dumps(m)]


app("ana", "backup", "ana.backup", input="correct horse battery\n")
assert photo("ana", "ben")[0]["state"] == "waiting"
app("ana", "cancel", photo("ana", "ben")[0]["id"])
stop(phone)
wifi.is_up = False
time.sleep(3)
wifi.bytes_per_s, wifi.is_up = None, True
assert send("ben", "ana", "Nothing came", "saved", 60) and not until(lambda: photo("ben", "ana"), 10)
app("spare", "restore", "ana.backup", input="correct horse battery\n")
page("spare", 2)
is_shown = until(lambda: photo("ben", "ana"), 40)
finish(
    not is_shown,
    "the photo stays back until Ana asks",
    f"Ben has it: {bool(is_shown)}; the restored app says {[m['state'] for m in photo('spare', 'ben')]}",
)
