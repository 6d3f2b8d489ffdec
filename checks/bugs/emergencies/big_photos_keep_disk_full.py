"""A gateway holds photos for Ben, and among them a few of 400 KB for Zoe, who is away. Another program then fills its disk. Ben collects all of his, so
four fifths of the store are waste. The node should free that, and save again. In the control Zoe's photos have 100 KB. Needs unshare, mount and ip."""

import atexit
import os
import subprocess
import time

import isolated  # noqa: F401
from apps import app, lines, page, resident, send
from nodes import node, node_status
from regions import gateway, region
from rig import CONTROL, TMP, finish, stop, until

region(gateway("quay", 0))
os.mkdir(data := TMP + "/cove/nodes/quay/data")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=12m", "card", data], check=True)
atexit.register(subprocess.run, ["umount", "-l", data])
ana, ben, cai, zoe = (resident(who, "quay") for who in ("ana", "ben", "cai", "zoe"))


def start():
    return (node("quay"), until(lambda: node_status(0), 30))[0]


quay = start()
page("ana", 0), page("cai", 2)


def photo(who, to, size):
    open("photo.jpg", "wb").write(os.urandom(size))
    app(who, "send", "--to", to, "--file", "photo.jpg", "--timeout-s", 60)


size = 100_000 if CONTROL else 400_000
for _ in range(4):  # Each round fills one of the store's files.
    photo("ana", ben, 2_020_000 - size)
    photo("cai", zoe, size)
room = os.statvfs(data)
subprocess.run(["fallocate", "-l", str(room.f_bavail * room.f_frsize), data + "/other"], check=True)
page("ben", 1)
assert until(lambda: sum(m["state"] == "received" for m in lines("ben", "list", ana)) == 4, 60)
time.sleep(5)
is_saved = send("cai", zoe, "The road is open", "saved", 45)
if not is_saved:
    stop(quay)
    start()
    time.sleep(25)  # For a moment it saves again, until Ben has had the same photos once more.
    is_saved = send("cai", zoe, "Is it?", "saved", 30)
store = node_status(0)["node"]["store"]
finish(
    is_saved,
    "a text is saved once Ben has collected his mail",
    f"saved={is_saved}; Ana's photos {[m['state'] for m in lines('ana', 'list', ben)]}; the store says {store}",
)
