"""A Hardy bundle node stands in the link between two gateways. The far one loses power for a moment while a photo is crossing. Half a minute later
Ana sends an emergency and a text. They and the photo must all arrive within two minutes. In the control the power goes just before the photo is sent."""

import os
import time

from apart import fence_shores
from apps import app, lines, page, resident, send
from hardy import Hardy
from nodes import node_status, start_node
from regions import gateway, region
from rig import BASE, CONTROL, finish, kill, until

region(
    gateway("quay", 0),
    gateway("isle", 1),
    '[[link]]\nname = "quay-isle"\na = "quay"\nb = "isle"\ncarrier = "satellite"\nrate_bps = 2_000_000\n',
)
carried = Hardy(BASE + 10).stand_in("quay", "isle", 2_000_000)
ana, ben = resident("ana", "quay"), resident("ben", "isle")
start_node("quay", 0, 10)
isle = start_node("isle", 1, 10)
shores = fence_shores(2)
page("ana", 0, **shores[0]), page("ben", 1, **shores[1])
assert send("ana", ben, "Can you hear me?")
open("roof.jpg", "wb").write(os.urandom(1_500_000))
if CONTROL:
    kill(isle), start_node("isle", 1, 10)
app("ana", "send", "--to", ben, "--file", "roof.jpg")
assert until(lambda: sum(carried) > 1_000_000, 60)
if not CONTROL:
    kill(isle), start_node("isle", 1, 10)
time.sleep(30)
assert send("ana", ben, "The roof is off", "saved", 10, "--emergency") and send(
    "ana", ben, "Are you there?", "saved"
)


def states():
    return [line["state"] for line in lines("ana", "list", ben)[1:]]


wait_s = int(os.environ.get("WAIT_S", 120))
finish(
    until(lambda: time.sleep(1) or states() == ["delivered"] * 3, wait_s),
    f"the photo, the emergency and the text are delivered within {wait_s} s",
    f"they are {states()}; Ben is at {lines('ben', 'status')[0]['gateway']} with {len(lines('ben', 'list', ana)) - 1} new lines; "
    f"the isle's drops are {node_status(1)['node']['drops']}; the quay's problems {[it['cause'] for it in node_status(0)['problems']]}",
)
