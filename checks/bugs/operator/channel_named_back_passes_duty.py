"""A channel allows a modem 6 s in any minute. The operator renames it, and later, while it is busy, gives it its old name again, as plans.md advises after a bad
plan. No modem may pass the limit. Needs nft. In the control the channel keeps its name throughout."""

import os
import shutil
import subprocess
import time

from rig import (
    BASE,
    Air,
    channel,
    finish,
    gateway,
    harbor,
    modem,
    node,
    node_status,
    page,
    region,
    resident,
    send,
    until,
)

CONTROL = os.environ.get("CONTROL") == "1"


class Timed(list):
    def append(self, frame):
        super().append((*frame, time.monotonic()))


def install(name):
    """With a restart, as after a reload a new tuning waits for five minutes."""
    for file in "node.toml", "region.plan":
        shutil.copy(f"cove/nodes/{name}/{file}", f"sites/nodes/{name}")
    count = len(air.modems)
    children[name].terminate(), children[name].wait()
    children[name] = node(name, "sites")
    assert until(lambda: len(air.modems) > count, 30)
    return air.modems[-1]


def rename(old, new):
    text = open("cove.toml").read()
    open("cove.toml", "w").write(text if CONTROL else text.replace(old, new))
    harbor("region", "sign", "cove.toml", "cove")
    towns.add(install("town")), install("isle")


air, radio = Air(BASE + 12), modem(tcp=f"127.0.0.1:{BASE + 12}")
air.frames = Timed()
region(gateway("town", 0), radio, gateway("isle", 1), radio, channel("town", "isle") + "duty_window_s = 60\n")
shutil.copytree("cove/nodes", "sites/nodes")
resident("ana", "town")
ben, children = resident("ben", "isle"), {"town": node("town", "sites")}
towns = set(until(lambda: air.modems, 30))
page("ana", 0)
assert until(lambda: node_status(0)["app_connections"], 30)
rule = f"tcp dport {BASE + 4} tcp flags syn reject with tcp reset"
table = f"table ip t {{\nchain c {{\ntype filter hook output priority 0\n{rule}\n}}\n}}\n"
subprocess.run(["nft", "-f", "-"], text=True, check=True, input=table)
children["isle"] = node("isle", "sites")
assert until(lambda: len(air.modems) == 2, 30)
rename('"bay"', '"sound"')
time.sleep(66)
for more in [["--emergency"]] * 9 + [[]] * 20:
    assert send("ana", ben, os.urandom(95).hex(), "saved", 10, *more)
time.sleep(12)
rename('"sound"', '"bay"')
time.sleep(25)
sent = [(at, 0.04 + len(data) * 8 / 3000) for fd, data, at in air.frames if fd in towns]
most = max(sum(seconds for at, seconds in sent if start <= at < start + 60) for start, _ in sent)
finish(most <= 6, "at most 6 s in a minute", f"{most:.1f} s")
