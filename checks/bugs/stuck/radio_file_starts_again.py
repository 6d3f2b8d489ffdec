"""A file of 15 KB needs about 50 s of air. The radio path fades for 25 s after each 35 s, and no node restarts. The file should go on from where it was,
and arrive in the second or third spell. Needs unshare, ip and nft. (CONTROL: the path doesn't fade.)"""

import json
import os
import time

import isolated  # noqa: F401
from apps import app, lines, page, resident, send
from line import keep_apps_where_they_are
from nodes import node, node_status
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish, until


class Fading(Air):
    is_faded = False

    def write(self, fd, frame):
        if not (self.is_faded and frame[:1] == b"\0"):
            super().write(fd, frame)


air, radio = Fading(BASE + 12), modem(tcp=f"127.0.0.1:{BASE + 12}")
region(gateway("quay", 0) + radio, gateway("isle", 1, kind="radio") + radio, channel("quay", "isle"))
ana, ben = resident("ana", "quay"), resident("ben", "isle")
node("quay"), node("isle")
assert until(lambda: node_status(0) and node_status(1) and len(air.modems) == 2, 30)
page("ana", 0), page("ben", 1)
assert send("ana", ben, "All well?", seconds=60)
keep_apps_where_they_are(0, 1)
open("map.bin", "wb").write(os.urandom(15_000))
app("ana", "send", "--to", ben, "--file", "map.bin", "--until", "saved")


def is_shown():
    return "map.bin" in json.dumps(lines("ben", "list", ana)) or time.sleep(1)


for spell in range(4):
    air.is_faded = False
    if shown := until(is_shown, 35):
        break
    air.is_faded = not CONTROL
    if shown := spell < 3 and until(is_shown, 25):
        break
status = node_status(0)["node"]
finish(
    shown,
    "the file is shown within four spells",
    f"shown={bool(shown)}; quay has sent {status['radio']['air_bytes']}, and counts {status['counts']}",
)
