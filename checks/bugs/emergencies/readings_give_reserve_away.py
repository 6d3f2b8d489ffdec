"""A gateway holds photos for Ben, and among them small ones for Zoe, who is away. Another program fills its disk, and keeps trying to write until the
operator ends it 50 s later. Ben then collects all of his, so that most of the store is waste. The node should free that, and save again. In the control the
other program ends as soon as the disk is full. Needs unshare, mount, ip and strace."""

import atexit
import os
import subprocess
import sys
import time

import isolated  # noqa: F401
from apps import app, lines, page, resident, send
from nodes import node_status
from regions import gateway, region
from rig import CHILDREN, CONTROL, HARBOR, TMP, finish, kill, until

WRITER = """import os, sys, time
file = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
while True:
    try:
        os.write(file, bytes(1 << 16))
    except OSError:
        time.sleep(0.001)
"""
region(gateway("quay", 0))
os.mkdir(data := TMP + "/cove/nodes/quay/data")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=12m", "card", data], check=True)
atexit.register(subprocess.run, ["umount", "-l", data])
ana, ben, cai, zoe = (resident(who, "quay") for who in ("ana", "ben", "cai", "zoe"))


def start():  # A sync takes 20 ms, as on a good card.
    slow = [
        "strace",
        "-f",
        "-qq",
        "-D",
        "--seccomp-bpf",
        "-o",
        "/dev/null",
        "-e",
        "trace=fdatasync",
        "-e",
        "inject=fdatasync:delay_enter=20ms",
    ]
    log = open("quay.log", "a")
    CHILDREN.append(
        child := subprocess.Popen(
            [*slow, HARBOR, "node", "cove/nodes/quay/node.toml"], stdout=log, stderr=log
        )
    )
    assert until(lambda: node_status(0), 60)
    return child


def photo(who, to, size):
    open("photo.jpg", "wb").write(os.urandom(size))
    app(who, "send", "--to", to, "--file", "photo.jpg", "--timeout-s", 60)


def reserve():
    return os.path.getsize(data + "/spare/reserve") if os.path.exists(data + "/spare/reserve") else 0


start()
page("ana", 0), page("cai", 2)
for _ in range(4):  # Each round fills one of the store's files.
    photo("ana", ben, 1_920_000)
    photo("cai", zoe, 100_000)
CHILDREN.append(writer := subprocess.Popen([sys.executable, "-c", WRITER, data + "/other"]))
assert until(lambda: os.statvfs(data).f_bavail == 0, 30)
if CONTROL:
    writer.kill()
open("photo.jpg", "wb").write(os.urandom(20_000))
app("cai", "send", "--to", zoe, "--file", "photo.jpg", "--timeout-s", 1, must=False)
time.sleep(50)
kill(writer)
left = reserve()
page("ben", 1)
assert until(lambda: sum(m["state"] == "received" for m in lines("ben", "list", ana)) == 4, 60)
time.sleep(5)
is_saved = send("cai", zoe, "The road is open", "saved", 45)
store = node_status(0)["node"]["store"]
finish(
    is_saved,
    "a text is saved once Ben has collected his mail",
    f"saved={is_saved}; {left} B of the reserve were left; Ana's photos {[m['state'] for m in lines('ana', 'list', ben)]}; the store says {store}",
)
