"""A ferry's relay has 12 MiB, and calls at Town and at Isle in turn, for 12 s of every 30 each. Ana in Town sends Ben on Isle a video of 8 MB,
which is admitted and saved. Right: the empty ferry takes it, or it is refused at once as too large. (CONTROL: the video has 6 MB.)"""

import os
import threading
import time

from apps import app, friends, lines, send
from counties import Reach, Wifi, run, start
from listings import texts
from nodes import node_counts, node_status
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, until

region(
    gateway("town", 0),
    gateway("isle", 1),
    gateway("ferry", 2, kind="relay", apps=None, storage_mib=12),
    link("ferry", "town") + "every_s = 30\nfor_s = 12\n",
    link("ferry", "isle") + "every_s = 30\nfor_s = 12\noffset_s = 15\n",
)
friends("town", "isle")
berths = [Reach(), Reach()]


def sail():
    while not time.sleep(0.1):
        for i, berth in enumerate(berths):
            if berth.far != (far := BASE + 3 * i if (time.time() - 15 * i) % 30 < 12 else None):
                berth.lead_to(far)


threading.Thread(target=sail, daemon=True).start()
(
    start("town", 0, "cove"),
    start("isle", 1, "cove"),
    start("ferry", 2, "cove", [(BASE, berths[0].port), (BASE + 3, berths[1].port)]),
)
Wifi("ana", 0), Wifi("ben", 1), run("ana"), run("ben")
open("video", "wb").write(os.urandom(6_000_000 if CONTROL else 8_000_000))
assert send("ana", "ben", "Hello", "saved")
said = app("ana", "send", "--to", "ben", "--file", "video", must=False)
finish(
    said.returncode == 4 or until(lambda: time.sleep(2) or len(texts("ben", "ana")) == 2, 150),
    "the video is refused, or arrives within five sailings",
    f"Ben has {texts('ben', 'ana')}, and Ana sees {[it['state'] for it in lines('ana', 'list', 'ben')]}; the ferry holds "
    f"{node_counts(2)['store']['live_bytes']} B, and counts {node_counts(2)['drops']}; Town's problems are {node_status(0)['problems']}",
)
