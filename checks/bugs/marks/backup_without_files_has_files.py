"""A resident has sent 17 photos of 8 MB to someone whose app is closed, and wants a backup. The app advises to leave files out.
In the control, the recipient's app is open, so the photos are delivered first."""

import os

from apps import app, page, resident, send
from nodes import node
from regions import gateway, region
from rig import CONTROL, finish

region(gateway("quay", 0, storage_mib=2048))
ana, ben = resident("ana", "quay"), resident("ben", "quay")
app("ana", "add", ben)
node("quay"), page("ana", 0)
CONTROL and page("ben", 1)
assert send("ana", "ben", "Photos of the damage follow", "saved")
for _n in range(17):
    open("photo.jpg", "wb").write(os.urandom(8_300_000))
    app("ana", "send", "--to", "ben", "--file", "photo.jpg", "--until", "delivered" if CONTROL else "saved")
done = app("ana", "backup", "--without-files", "backup", input="seven green herring boxes\n", must=False)
size = os.path.exists("backup") and os.path.getsize("backup")
finish(
    done.returncode == 0 and size < 1 << 20,
    "a small backup of the keys and texts",
    f"exit {done.returncode}, {done.stderr.strip()!r}, and {size or 'no'} bytes",
)
