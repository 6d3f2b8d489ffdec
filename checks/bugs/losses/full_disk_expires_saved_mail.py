"""A quiet gateway has run for four days, is restarted, and saves a photo. Another photo then finds its disk full, and the operator stops the node, makes room
and starts it. No saved byte is damaged, so the saved photo should be delivered. In the control the disk never fills. Needs libfaketime, unshare, mount and ip."""

import atexit
import os
import subprocess
import time

import isolated  # noqa: F401
from apps import app, lines, page, resident
from clocks import later_clocks
from nodes import node_status
from regions import gateway, region
from rig import CONTROL, TMP, finish, spawn, stop, until

# The monotonic clock moves too, as it does when time really passes.


def photo(who, to, seconds=30):
    open("photo.bin", "wb").write(os.urandom(3_000_000))
    return (
        app(
            who, "send", "--to", to, "--file", "photo.bin", "--timeout-s", seconds, env=env, must=False
        ).returncode
        == 0
    )


env = later_clocks(0)
region(gateway("quay", 0))
os.mkdir(data := TMP + "/cove/nodes/quay/data")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=80m", "card", data], check=True)
atexit.register(subprocess.run, ["umount", "-l", data])
ana, ben, cai, dee = (resident(who, "quay") for who in ("ana", "ben", "cai", "dee"))


def start():
    return (
        spawn("quay", "node", "cove/nodes/quay/node.toml", env=env),
        until(lambda: node_status(0), 10),
    )[0]


quay = start()
later_clocks(96)
assert until(lambda: node_status(0)["uptime_s"] > 95 * 3600, 10)
for who in ("ana", "ben", "cai", "dee"):
    app(who, "status", env=env)
for n in range(3):
    app("cai", "send", "--to", dee, f"Old chat {n}", env=env)
assert photo("cai", dee)
phones = [page("cai", 0, env=env), page("dee", 1, env=env)]
assert until(lambda: [m["state"] for m in lines("cai", "list", dee)] == ["delivered"] * 4, 20)
assert until(lambda: time.sleep(5) or node_status(0)["node"]["store"]["bundles"] == 0, 20)
for each in phones + [quay]:
    stop(each)
quay = start()
assert photo("ana", ben), "the photo was not saved"
time.sleep(5)
with open(data + "/another-program", "wb", buffering=0) as other:
    room = os.statvfs(data)
    other.write(bytes(0 if CONTROL else room.f_bavail * room.f_frsize - (1 << 20)))
photo("cai", dee, 5)
stop(quay)
os.remove(data + "/another-program")
quay = start()
page("ben", 2, env=env)
is_shown = until(lambda: lines("ben", "list", ana), 60)
finish(
    is_shown,
    "the photo, saved a minute ago, is shown",
    f"shown={bool(is_shown)}; drops {node_status(0)['node']['drops']}",
)
