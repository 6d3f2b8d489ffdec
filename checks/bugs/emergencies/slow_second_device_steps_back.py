"""Ana's phone attaches at hill. Moments later she restores her backup on a spare at quay, whose clock is 40 s slow. The first device should step back,
and the spare should get her mail. In the control the spare's clock is right. Needs libfaketime."""

import os
import time

from apps import app, friends, lines, page, send
from clocks import wrong_clock
from nodes import node, node_counts
from regions import gateway, link, region
from rig import CONTROL, finish, kill, until

region(gateway("quay", 0), gateway("hill", 1), link("quay", "hill"))
ana, ben = friends("quay", "quay")
app("ana", "backup", "ana.backup", input="correct horse battery\n")
time.sleep(15)
node("hill")
phone = page("ana", 0)
assert until(lambda: lines("ana", "status")[0]["gateway"] == "hill", 30)
if os.environ.get("DEAD"):
    kill(phone)
node("quay")
assert until(lambda: node_counts(0).get("reachable_nodes") == 2, 20)
time.sleep(2)
env = wrong_clock("+0" if CONTROL else "-40")
app("spare", "restore", "ana.backup", input="correct horse battery\n", env=env)
page("spare", 1, env=env)
time.sleep(10)
assert send("ben", "ana", "Come to the school", "saved", 20, "--emergency")
is_shown = until(lambda: any(m["text"] == "Come to the school" for m in lines("spare", "list", "ben")), 60)
finish(
    is_shown,
    "the second device gets the emergency",
    f"shown={is_shown}; the spare says {lines('spare', 'status')[0]['network']['text']!r}",
)
