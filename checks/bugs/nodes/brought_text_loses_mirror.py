"""Ana saves a text for Ben at Isle, which is cut off and then destroyed. She brings it to Quay, which is Ben's home, and closes her app. School, Quay's mirror,
takes a copy. Quay is restarted 45 s later, and over a minute after that its disk is wiped. Right: Ben is shown the text. (CONTROL: Quay isn't restarted.)"""

import os
import shutil
import time

from apart import at, counts, open_at, site, start, start_all
from apps import resident
from listings import received
from regions import link, region
from rig import CONTROL, finish, kill, stop, until


def held():
    return f"{counts(0)['in_mailboxes']} in Quay's mailboxes, {counts(0)['kept_for_repair']} kept for repair and {counts(1)['mirrored_bytes']} B at School"


region(site("quay", 0), site("school", 1), site("isle", 2), link("quay", "school"), link("quay", "isle"))
ana, ben = resident("ana", "isle"), resident("ben", "quay")
isle = start("isle", 2)
at(2, "ana", "send", "--to", ben, os.urandom(1000).hex())
kill(isle)
quay, _ = start_all("quay", "school")
at(0, "ben", "list")
phone = open_at(0, "ana")
assert until(lambda: counts(1)["mirrored_bytes"] > 1000, 30)
stop(phone)
time.sleep(45)
before = held()
if not CONTROL:
    stop(quay)
    quay = start("quay", 0)
time.sleep(70)
after = held()
kill(quay)
for folder in "data", "node.second":
    shutil.rmtree("cove/nodes/quay/" + folder, ignore_errors=True)
start("quay", 0), open_at(0, "ben")
is_shown = until(lambda: time.sleep(1) or received("ben", ana), 70)
finish(
    is_shown,
    "the saved text outlives Quay's disk",
    f"shown={bool(is_shown)}; at first there were {before}; before the wipe, {after}",
)
