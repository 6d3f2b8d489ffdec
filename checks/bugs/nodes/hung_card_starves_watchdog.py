"""A gateway's card hangs, and it goes on passing emergencies through memory. It dials its neighbour by a host name, and that link drops and comes
back 20 times. It must go on feeding systemd's watchdog, which would otherwise kill it. In the control the link stays up.
Needs root, unshare, ip, fsfreeze, mkfs.ext4 and a loop device."""

import os
import subprocess
import sys

if not os.environ.get("HR_ISOLATED"):
    os.execvpe("unshare", ["unshare", "-nm", sys.executable, *sys.argv], {**os.environ, "HR_ISOLATED": "1"})
import atexit
import socket
import threading
import time

from apps import page, resident, send
from long_cable import Line
from nodes import node, node_counts
from regions import gateway, link, region
from rig import BASE, CONTROL, TMP, finish, spawn, until

PERIOD_S, feeds = 20, []


def run(*words):
    return subprocess.run(words, check=True, stdout=subprocess.DEVNULL)


def manage(manager):
    while manager.recv(99):
        feeds.append(time.monotonic())


run("ip", "link", "set", "lo", "up")
manager = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
manager.bind(TMP + "/notify")
threading.Thread(target=manage, args=[manager], daemon=True).start()
region(gateway("quay", 0), gateway("mast", 1, kind="relay", apps=None), link("quay", "mast"))
wifi = Line("quay", "quay-mast", 1, BASE + 10)
config = open("cove/nodes/quay/node.toml").read()
open("cove/nodes/quay/node.toml", "w").write(
    config.replace(f"127.0.0.1:{BASE + 10}", f"localhost:{BASE + 10}")
)
ana, ben = resident("ana", "quay"), resident("ben", "quay")
os.mkdir(data := TMP + "/cove/nodes/quay/data")
open("card", "wb").truncate(100 << 20)
run("mkfs.ext4", "-q", "card")
run("mount", "-o", "loop", "card", data)
atexit.register(subprocess.run, ["umount", "-l", data])
env = {**os.environ, "NOTIFY_SOCKET": TMP + "/notify", "WATCHDOG_USEC": str(PERIOD_S * 10**6)}
quay = spawn("quay", "node", "cove/nodes/quay/node.toml", env=env)
page("ana", 0), page("ben", 1)
assert send("ana", ben, "All well")
atexit.register(subprocess.run, ["fsfreeze", "-u", data], stderr=subprocess.DEVNULL)
run("fsfreeze", "-f", data)
node("mast")
for _ in range(1 if CONTROL else 20):
    wifi.reset(), time.sleep(0.5)
    assert until(lambda: node_counts(0).get("reachable_nodes") == 2, 30)
start = time.monotonic()
time.sleep(2 * PERIOD_S)
is_fed = feeds[-1] > start + PERIOD_S
got = f"its last word was {time.monotonic() - feeds[-1]:.0f} s ago; an emergency is delivered: "
got += str(send("ana", ben, "Help", "delivered", 30, "--emergency"))
if not is_fed:
    # As the unit would.
    quay.kill(), time.sleep(5)
    again = spawn("again", "node", "cove/nodes/quay/node.toml", env=env)
    until(lambda: again.poll() is not None, 30)
    got += f"; once it is killed and started again, one is delivered: {send('ana', ben, 'Help!', 'delivered', 40, '--emergency')}"
    got += f", and the new node says {open('again.log').read()[-150:]!r}"
finish(is_fed, f"it feeds the watchdog at least every {PERIOD_S} s", got)
