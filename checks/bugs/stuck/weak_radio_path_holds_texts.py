"""Three radios share a channel. The way from the first to the third fades, so that only frames of up to 40 bytes still cross it. The second hears both
well, so a text must go by that, also while an emergency follows every 30 s. Needs unshare, ip and nft. (CONTROL: no frame crosses that way.)"""

import os
import time

import isolated  # noqa: F401
from apps import lines, page, resident, send
from line import keep_apps_where_they_are
from nodes import node, node_status
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish, until


class Fading(Air):
    longest = 999

    def carry(self):
        while True:
            sender, report, data = self.waiting.get()
            time.sleep(airtime := 0.04 + len(data) * 8 / 3000)
            self.seconds += airtime
            for fd in list(self.modems):
                if len(data) <= self.longest or [sender, fd] != self.modems[0:3:2]:
                    self.write(fd, report if fd == sender else b"\0" + data)


air, radio, names = Fading(BASE + 12), modem(tcp=f"127.0.0.1:{BASE + 12}"), ["quay", "mast", "hill"]
region(*(gateway(name, i) + radio for i, name in enumerate(names)), channel(*names))
ana, ben = resident("ana", "quay"), resident("ben", "hill")
for i, name in enumerate(names):
    node(name)
    assert until(lambda: len(air.modems) > i and node_status(i), 10)
page("ana", 0), page("ben", 1)
assert send("ana", ben, "All well", seconds=60)
# The apps stay where they are.
keep_apps_where_they_are(0, 1, 2)
air.longest, start = 0 if CONTROL else 40, time.monotonic()
assert send("ana", ben, os.urandom(150).hex(), "saved")


def shown(is_emergency):
    return sum(
        line["is_emergency"] == is_emergency
        for line in lines("ben", "list", ana)
        if line["state"] == "received"
    )


for count in range(1, 13):
    assert send("ana", ben, "Help " + os.urandom(60).hex(), "saved", 10, "--emergency")
    if is_shown := until(lambda: time.sleep(1) or shown(False) == 2, 30):
        break
finish(
    is_shown,
    "the text is shown within 360 s",
    f"shown={is_shown} after {time.monotonic() - start:.0f} s, and {shown(True)} of {count} emergencies; "
    f"the first gateway sent {node_status(0)['node']['radio']['air_bytes']}, and has problems {node_status(0)['problems']}",
)
