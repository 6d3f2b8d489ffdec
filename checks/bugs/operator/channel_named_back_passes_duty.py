"""A channel allows a modem 6 s in any minute. The operator renames it, and later, while it is busy, gives it its old name again, as plans.md advises after a bad
plan: once with a restart, and once with a reload. No modem may pass the limit. Needs nft. In the control the channel keeps its name throughout."""

import os
import shutil
import signal
import socket
import subprocess
import threading
import time

from apps import page, resident, send
from nodes import node, node_status
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish, harbor, stop, until


class Timed(list):
    def append(self, frame):
        super().append((*frame, time.monotonic()))


class Watched(Air):
    """The town's modem has a port of its own, so that it is known however often it is reopened."""

    towns = frozenset()

    def accept_town(self, server):
        while True:
            self.towns |= {fd := server.accept()[0].detach()}
            self.plug(fd)


def rename(old, new):
    text = open("cove.toml").read()
    open("cove.toml", "w").write(text if CONTROL else text.replace(old, new))
    serial = int(harbor("region", "sign", "cove.toml", "cove").stdout.split()[2].rstrip("."))
    for name in children:
        for file in "node.toml", "region.plan":
            shutil.copy(f"cove/nodes/{name}/{file}", f"sites/nodes/{name}")
    return serial


def restart():
    for name, child in children.items():
        count = len(air.modems)
        stop(child)
        children[name] = node(name, "sites")
        assert until(lambda count=count: len(air.modems) > count, 30)


def keep_busy():
    for more in [["--emergency"]] * 9 + [[]] * 20:
        assert send("ana", ben, os.urandom(95).hex(), "saved", 10, *more)


def spent_from(start):
    sent = [(at, data) for fd, data, at in air.frames if fd in air.towns]
    return sum(0.04 + len(data) * 8 / 3000 for at, data in sent if start <= at < start + 60)


def reload(old, new):
    """True if the modem was busy as the name changed."""
    serial = rename(old, new)
    for child in children.values():
        child.send_signal(signal.SIGHUP)
    # After a reload a new name waits for five minutes.
    time.sleep(0 if CONTROL else 240)
    keep_busy()
    assert until(lambda: time.sleep(1) or node_status(0)["plan_serial"] == serial, 180)
    is_busy = CONTROL or spent_from(time.monotonic() - 60) > 2
    time.sleep(45)
    return is_busy


air = Watched(BASE + 12)
air.frames = Timed()
threading.Thread(
    target=air.accept_town, args=[socket.create_server(("127.0.0.1", BASE + 13))], daemon=True
).start()
region(
    gateway("town", 0),
    modem(tcp=f"127.0.0.1:{BASE + 13}"),
    gateway("isle", 1),
    modem(tcp=f"127.0.0.1:{BASE + 12}"),
    channel("town", "isle") + "duty_window_s = 60\n",
)
shutil.copytree("cove/nodes", "sites/nodes")
resident("ana", "town")
ben, children = resident("ben", "isle"), {"town": node("town", "sites")}
assert until(lambda: air.modems, 30)
page("ana", 0)
assert until(lambda: node_status(0)["app_connections"], 30)
rule = f"tcp dport {BASE + 4} tcp flags syn reject with tcp reset"
table = f"table ip t {{\nchain c {{\ntype filter hook output priority 0\n{rule}\n}}\n}}\n"
subprocess.run(["nft", "-f", "-"], text=True, check=True, input=table)
children["isle"] = node("isle", "sites")
assert until(lambda: len(air.modems) == 2, 30)
rename('"bay"', '"sound"'), restart()
time.sleep(66)
keep_busy()
time.sleep(12)
rename('"sound"', '"bay"'), restart()
time.sleep(25)
# A modem with a backlog sends a burst every 63 s, so the minute before a change can fall between two. The next can't too.
is_busy = reload('"bay"', '"sound"') or reload('"sound"', '"bay"')
assert is_busy, "the modem is busy as the name changes"
most = max(spent_from(at) for _, _, at in list(air.frames))
finish(most <= 6, "at most 6 s in a minute", f"{most:.1f} s")
