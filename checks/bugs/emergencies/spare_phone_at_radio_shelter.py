"""Ana makes a backup, visits another gateway, and loses her phone. At a shelter that only radio reaches she restores it on a spare, whose clock
is a day behind. Her mail should follow her there. In the control the spare's clock is right. Needs libfaketime."""

import json
import socket
import time

from apps import app, lines, page, resident, send
from clocks import wrong_clock
from nodes import node, node_counts, node_status
from radios import Air
from regions import channel, gateway, link, modem, region
from rig import BASE, CONTROL, finish, kill, until

air, tnc = Air(BASE + 14), modem(tcp=f"127.0.0.1:{BASE + 14}")
region(
    gateway("quay", 0, apps=None),
    tnc,
    gateway("hill", 1, apps=None),
    gateway("farm", 2, apps=None),
    tnc,
    link("quay", "hill"),
    channel("quay", "farm").replace("duty = 0.1", "duty = 1.0"),
)
for i, name in enumerate(["quay", "hill", "farm"]):
    text = open(path := f"cove/nodes/{name}/node.toml").read().replace(":4557", f":{BASE + 3 * i + 1}")
    open(path, "w").write(text)
    node(name)


def stand_by(
    who, i, slot, **options
):  # The phone is in reach of only this gateway, whose address is on its poster.
    phone, script = page(who, slot, **options), socket.socket(socket.AF_UNIX)
    script.connect(who + "/app.sock")
    script.sendall(
        json.dumps({"do": "add_gateway", "address": f"127.0.0.1:{BASE + 3 * i + 1}"}).encode() + b"\n"
    )
    assert until(lambda: node_counts(i).get("attached_apps"), 30)
    return phone


ana, ben = resident("ana", "quay"), resident("ben", "quay")
app("ana", "add", ben)
app("ana", "backup", "ana.backup", input="correct horse\n")
time.sleep(20)
stand_by("ben", 0, 0)
phone = stand_by("ana", 1, 1)
time.sleep(3)
kill(phone)
env = wrong_clock("+0" if CONTROL else "-1d")
app("spare", "restore", "ana.backup", input="correct horse\n", env=env)
stand_by("spare", 2, 2, env=env)
assert send("spare", ben, "I am at the farm", "saved", 60) and until(lambda: lines("ben", "list", ana), 90)
time.sleep(20)
assert send("ben", ana, "Stay there, we are coming", "saved", 20, "--emergency")
is_shown = until(
    lambda: (
        any(m["text"] == "Stay there, we are coming" for m in lines("spare", "list", ben)) or time.sleep(2)
    ),
    300,
)
status = lines("spare", "status")[0]
finish(
    is_shown,
    "Ben's emergency is shown within 300 s",
    f"shown={bool(is_shown)}; hill, which she has left, holds {node_status(1)['node']['in_mailboxes']} bundles for her; her app is at {status['gateway']}, "
    f"and has {[m['state'] for m in lines('spare', 'list', ben)]}",
)
