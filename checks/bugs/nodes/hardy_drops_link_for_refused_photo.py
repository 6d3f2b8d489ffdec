"""A Hardy bundle node stands in the link between two gateways. Ana sends photos to Cai, whose phone is off, until the far gateway has no more room for
his. Half a minute later she sends Ben, who is attached there, an emergency and a text. Both must arrive within two minutes.
In the control she sends only the photos that fit."""

import os
import time

from apart import fence_shores
from apps import app, lines, page, resident, send
from hardy import Hardy
from nodes import node_status, start_node
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, until

region(gateway("quay", 0, storage_mib=256), gateway("isle", 1, storage_mib=16), link("quay", "isle"))
carried = Hardy(BASE + 10).stand_in("quay", "isle", 10_000_000)
ana, ben, cai = resident("ana", "quay"), resident("ben", "isle"), resident("cai", "isle")
start_node("quay", 0, 10), start_node("isle", 1, 10)
shores = fence_shores(2)
page("ana", 0, **shores[0]), page("ben", 1, **shores[1])
assert send("ana", ben, "Can you hear me?")
for _ in range(photos := 2 if CONTROL else 5):
    open("roof.jpg", "wb").write(os.urandom(2_000_000))
    app("ana", "send", "--to", cai, "--file", "roof.jpg")
until(lambda: sum(carried) > 2 * photos * 2_000_000, 60), time.sleep(30)
assert send("ana", ben, "The roof is off", "saved", 10, "--emergency") and send(
    "ana", ben, "Are you there?", "saved"
)


def states():
    return [line["state"] for line in lines("ana", "list", ben)[1:]]


wait_s = int(os.environ.get("WAIT_S", 120))
finish(
    until(lambda: time.sleep(1) or states() == ["delivered"] * 2, wait_s),
    f"the emergency and the text are delivered within {wait_s} s",
    f"they are {states()}; Ben is at {lines('ben', 'status')[0]['gateway']} with {len(lines('ben', 'list', ana)) - 1} new lines; "
    f"the isle's drops are {node_status(1)['node']['drops']}; the quay's problems {[it['cause'] for it in node_status(0)['problems']]}",
)
