"""A text waits at the gateway for Ben, whose app is closed. He runs `follow`, which starts the app and so collects it. Right: it is printed,
every time. It is a race, so it is tried many times. (CONTROL: `follow` is given `--after`.)"""

import time

from apps import friends, lines, page
from nodes import node
from regions import gateway, region
from rig import CONTROL, finish

region(gateway("quay", 0))
ana, ben = friends("quay", "quay")
node("quay"), page("ana", 0)
tries, missed, revision, end = 0, [], 0, time.monotonic() + 60
while time.monotonic() < end and tries < 1500 and not missed:
    tries += 1
    sent = lines("ana", "send", "--to", "ben", f"Text {tries}")[0]
    after = ["--after", revision] if CONTROL else []
    printed = lines("ben", "follow", "--count", 1, "--timeout-s", 10, *after)
    if printed:
        revision = printed[0]["revision"]
    elif lines("ana", "list", "ben")[-1]["state"] == "delivered":
        missed.append(sent["text"])
finish(
    not missed,
    "`follow` prints each text that it collects",
    f"in {tries} runs it confirmed, and never printed, {missed}",
)
