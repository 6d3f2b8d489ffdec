"""Ana's phone attaches at hill. Moments later she restores her backup on a spare at quay, whose clock is 40 s slow. The first device should step back,
and the spare should get her mail. In the control the spare's clock is right. Needs libfaketime."""

import os
import time

from rig import (
    app,
    finish,
    gateway,
    lines,
    link,
    node,
    node_status,
    page,
    region,
    resident,
    send,
    until,
    wrong_clock,
)

region(gateway("quay", 0), gateway("hill", 1), link("quay", "hill"))
ana, ben = resident("ana", "quay"), resident("ben", "quay")
app("ana", "add", ben), app("ben", "add", ana)
app("ana", "backup", "ana.backup", input="correct horse battery\n")
time.sleep(15)
node("hill")
phone = page("ana", 0)
assert until(lambda: lines("ana", "status")[0]["gateway"] == "hill", 30)
if os.environ.get("DEAD"):
    phone.kill(), phone.wait()
node("quay")
assert until(lambda: (node_status(0) or {"node": {}})["node"].get("reachable_nodes") == 2, 20)
time.sleep(2)
env = wrong_clock("+0" if os.environ.get("CONTROL") else "-40")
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
