"""Ben lives on an isle that only radio reaches, and is staying at quay, where Ana is too. She sends him a 2 MB photo while his phone is off for 20 s. Nothing
fails. The photo needs 90 minutes of air, so it must be refused or stay off the air, and a small file for Cai on the isle must still arrive.
Needs unshare, ip and nft. (CONTROL: Ben has stayed at home, and the photo is refused.)"""

import os
import subprocess
import sys

if not os.environ.get("HR_ISOLATED"):
    os.execvpe("unshare", ["unshare", "-rn", sys.executable, *sys.argv], {**os.environ, "HR_ISOLATED": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
import time

from line import keep_apps_where_they_are
from rig import (
    BASE,
    Air,
    app,
    channel,
    finish,
    gateway,
    lines,
    modem,
    node,
    node_status,
    page,
    region,
    resident,
    send,
    until,
)

air, radio = Air(BASE + 12), modem(tcp=f"127.0.0.1:{BASE + 12}")
region(gateway("quay", 0) + radio, gateway("isle", 1, kind="radio") + radio, channel("quay", "isle"))
ana, ben, cai = resident("ana", "quay"), resident("ben", "isle"), resident("cai", "isle")
node("quay"), node("isle")


def counts(i=0):
    return (node_status(i) or {"node": {}})["node"]


assert until(lambda: counts(0) and counts(1) and len(air.modems) == 2, 30)
page("ana", 0), page("cai", 2)
assert send("ana", cai, "All well?", seconds=60)
if not os.environ.get("CONTROL"):
    keep_apps_where_they_are(1)
phone = page("ben", 1)
assert until(lambda: counts(0)["attached_apps"] + counts(1)["attached_apps"] == 3, 60)
time.sleep(10)
phone.terminate(), phone.wait()
open("roof.bin", "wb").write(os.urandom(2_000_000)), open("list.bin", "wb").write(os.urandom(600))
code = app("ana", "send", "--to", ben, "--file", "roof.bin", "--until", "saved", must=False).returncode
time.sleep(20)
page("ben", 1)


def state(to):
    return lines("ana", "list", to)[-1]["state"]


assert code == 4 or until(lambda: state(ben) == "delivered", 60)
app("ana", "send", "--to", cai, "--file", "list.bin", "--until", "saved", must=False)
until(lambda: state(cai) == "delivered" or time.sleep(1), 120)
bulk = counts()["radio"]["air_bytes"].get("bulk", 0)
finish(
    bulk < 3000 and state(cai) == "delivered",
    "no photo on the air, and the small file delivered within 120 s",
    f"the photo is {state(ben)!r}, and quay has sent {bulk} bytes of bulk on the air; the small file is {state(cai)!r}",
)
