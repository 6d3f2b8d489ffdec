"""Ben lives on an isle that only radio reaches, and is staying at quay, where Ana is too. She sends him a 2 MB photo while his phone is off for 20 s. Nothing
fails. The photo needs 90 minutes of air, so it must be refused or stay off the air, and a small file for Cai on the isle must still arrive.
Needs unshare, ip and nft. (CONTROL: Ben has stayed at home, and the photo is refused.)"""

import os
import time

import isolated  # noqa: F401
from apps import app, lines, page, resident, send
from line import keep_apps_where_they_are
from nodes import node, node_counts
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish, stop, until

air, radio = Air(BASE + 12), modem(tcp=f"127.0.0.1:{BASE + 12}")
region(gateway("quay", 0) + radio, gateway("isle", 1, kind="radio") + radio, channel("quay", "isle"))
ana, ben, cai = resident("ana", "quay"), resident("ben", "isle"), resident("cai", "isle")
node("quay"), node("isle")


assert until(lambda: node_counts(0) and node_counts(1) and len(air.modems) == 2, 30)
page("ana", 0), page("cai", 2)
assert send("ana", cai, "All well?", seconds=60)
if not CONTROL:
    keep_apps_where_they_are(1)
phone = page("ben", 1)
assert until(lambda: node_counts(0)["attached_apps"] + node_counts(1)["attached_apps"] == 3, 60)
time.sleep(10)
stop(phone)
open("roof.bin", "wb").write(os.urandom(2_000_000)), open("list.bin", "wb").write(os.urandom(600))
code = app("ana", "send", "--to", ben, "--file", "roof.bin", "--until", "saved", must=False).returncode
time.sleep(20)
page("ben", 1)


def state(to):
    return lines("ana", "list", to)[-1]["state"]


assert code == 4 or until(lambda: state(ben) == "delivered", 60)
app("ana", "send", "--to", cai, "--file", "list.bin", "--until", "saved", must=False)
until(lambda: state(cai) == "delivered" or time.sleep(1), 120)
bulk = node_counts()["radio"]["air_bytes"].get("bulk", 0)
finish(
    bulk < 3000 and state(cai) == "delivered",
    "no photo on the air, and the small file delivered within 120 s",
    f"the photo is {state(ben)!r}, and quay has sent {bulk} bytes of bulk on the air; the small file is {state(cai)!r}",
)
