"""Two gateways have fiber, and a satellite link of 64 kbit/s as its backup. Six photos of 2 MB wait at the quay for a phone that is off. Then the fiber
is cut, and Ana saves a text for Dee, whose phone is off too. A minute later the quay is destroyed, and Ana never returns. Dee attaches at the isle, which
was the quay's mirror all along, and must get the text. In the control no photos wait."""

import os
import shutil
import time

from apart import fence_shores
from apps import app, lines, page, resident, send
from long_cable import Line
from nodes import node, node_counts
from regions import gateway, region
from rig import BASE, CONTROL, finish, kill, until

region(
    gateway("quay", 0, storage_mib=512),
    gateway("isle", 1, storage_mib=512),
    '[[link]]\nname = "fiber"\na = "quay"\nb = "isle"\ncarrier = "fiber"\nrate_bps = 100_000_000\n',
    '[[link]]\nname = "sky"\na = "quay"\nb = "isle"\ncarrier = "satellite"\nrate_bps = 64_000\ndelay_ms = 300\n',
)
fiber, sky = Line("quay", "fiber", 1, BASE + 10), Line("quay", "sky", 1, BASE + 11, 64_000, 0.3)
ana, cai, dee = resident("ana", "quay"), resident("cai", "quay"), resident("dee", "quay")
quay, isle = node("quay"), node("isle")
assert until(lambda: [link["up"] for link in node_counts(0).get("links", [])] == [True, True], 30)
shores = fence_shores(2)
anas_app = page("ana", 0, **shores[0])
for _ in range(0 if CONTROL else 6):
    open("family.jpg", "wb").write(os.urandom(2_000_000))
    app("ana", "send", "--to", cai, "--file", "family.jpg")
time.sleep(30)
fiber.set(False), time.sleep(10)
assert send("ana", dee, "We are at the school", "saved")
kill(anas_app), time.sleep(60)
mirror = node_counts(0).get("mirror")
kill(quay), shutil.rmtree("cove/nodes/quay")
page("dee", 1, **shores[1])
finish(
    until(
        lambda: (
            time.sleep(1) or any(line["text"] == "We are at the school" for line in lines("dee", "list", ana))
        ),
        150,
    ),
    "Dee is shown the text within 150 s",
    f"she has {[line['text'] for line in lines('dee', 'list', ana)]}; the quay's last status gave its mirror as {mirror}",
)
