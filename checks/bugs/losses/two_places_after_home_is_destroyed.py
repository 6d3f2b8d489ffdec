"""Ana's text waits at Ben's home, which is then destroyed. Half a minute after her gateway has lost sight of it, she reads her app,
and closes it. Her gateway is destroyed too. Right: the app said "in one place", or the third gateway has the text for Ben.
(Control: his home is only switched off.)"""

import shutil
import time

from apart import counts, open_at, site, start, start_all
from apps import friends, lines, send
from listings import received
from regions import link, region
from rig import CONTROL, finish, kill, stop, until


def machines():
    return lines("ana", "list", "ben")[0]["machines"]


region(
    *(site(name, i) for i, name in enumerate(["quay", "hall", "hill"])),
    link("quay", "hall"),
    link("hall", "hill"),
    link("quay", "hill"),
)
quay, _, hill = start_all("quay", "hall", "hill")
ana, _ = friends("quay", "hill")
phone = open_at(0, "ana")
assert send("ana", "ben", "We are at the school", "saved") and until(lambda: machines() == 2, 30)
time.sleep(3)
kill(hill)
assert until(lambda: counts(0).get("reachable_nodes") == 2, 60)
until(lambda: machines() == 1, 30)
said = machines()
stop(phone), kill(quay)
for name in ["quay"] if CONTROL else ["quay", "hill"]:
    shutil.rmtree(f"cove/nodes/{name}/data")
start("quay", 0), start("hill", 2), open_at(2, "ben")
finish(
    said == 1 or until(lambda: received("ben", ana), 60),
    "one place, or a text that arrives",
    f"the app said {said} places, and Ben has {len(received('ben', ana))} texts",
)
