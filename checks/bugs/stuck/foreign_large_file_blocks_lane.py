"""The other make of bundle node in a link takes transfers of up to 1 MiB, and says so. Ana sends a file of 2 MB. It must be refused
or delivered, and must not keep Cy's small photo from crossing. (CONTROL: her file has 0.5 MB.)"""

import os
import time

from apps import app, lines, page, resident, send
from nodes import node, node_status
from regions import gateway, link, region
from relay import Relay
from rig import BASE, CONTROL, finish, until

region(gateway("quay", 0), gateway("isle", 1), link("quay", "isle"))
resident("ana", "quay"), resident("cy", "quay")
ben, dee = resident("ben", "isle"), resident("dee", "isle")
Relay(BASE + 14, transfer_mru=1 << 20).stand_in("quay", "isle")
node("quay"), node("isle")
assert until(lambda: node_status(0) and node_status(1), 10)
page("ana", 0), page("ben", 1), page("cy", 2), page("dee", 3)
assert send("ana", ben, "Can you hear me?") and send("cy", dee, "And you?")
(
    open("large.bin", "wb").write(os.urandom(500_000 if CONTROL else 2_000_000)),
    open("small.bin", "wb").write(os.urandom(50_000)),
)
large = app("ana", "send", "--to", ben, "--file", "large.bin", must=False).returncode
time.sleep(2)
small = app(
    "cy", "send", "--to", dee, "--until", "delivered", "--timeout-s", 150, "--file", "small.bin", must=False
).returncode
finish(
    small == 0,
    "Cy's photo of 50 KB is delivered within 150 s",
    f"its exit is {small}; Ana's file is {lines('ana', 'list', ben)[-1]['state']!r}; problems {node_status(0)['problems']}; drops {node_status(0)['node'].get('drops')}",
)
