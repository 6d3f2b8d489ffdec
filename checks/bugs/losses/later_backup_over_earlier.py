"""A gateway's folder is backed up, and again after some more mail has passed. The first backup is restored, and the gateway saves Cai's text. Then the second,
which holds Dee's, is copied over that folder. Both texts must be shown, though their senders have left. In the control the second backup is not copied in."""

import os
import shutil
import time

from apps import app, lines, page, resident, send
from folders import DATA, copy, save
from nodes import node
from regions import gateway, region
from rig import CONTROL, finish, stop, until

region(gateway("quay", 0))
ana, ben, cai, dee, zoe = (resident(who, "quay") for who in ("ana", "ben", "cai", "dee", "zoe"))


# The records of these two outlast the photos below, so they must be in the first backup's files.
running = [node("quay"), page("ben", 0)]
assert send("ana", ben, "I'll send you the roof", "delivered", 60)
stop(*running)
save("ana", zoe)
copy(DATA, "first")
# The files that these photos fill are deleted, so the second backup has none of their numbers.
running = [node("quay"), page("ben", 2)]
open("photo.jpg", "wb").write(os.urandom(500_000))
for _ in range(3):
    app("ana", "send", "--to", ben, "--file", "photo.jpg", "--until", "delivered", "--timeout-s", 60)
    time.sleep(5)
stop(*running)
save("dee", zoe)
shutil.move(DATA, "second")
copy("first", DATA)
save("cai", zoe)
if not CONTROL:
    copy("second", DATA)
node("quay"), page("zoe", 1)
senders = {"ana": ana, "cai": cai} | ({} if CONTROL else {"dee": dee})


def unshown() -> list[str]:
    return [name for name, card in senders.items() if not lines("zoe", "list", card)]


finish(until(lambda: not unshown(), 45), "every text is shown", f"Zoe lacks those of {unshown()}")
