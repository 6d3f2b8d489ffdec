"""One gateway's data folder is on a disk image that lies in a tmpfs. Another's is on an overlay whose changes go to that image. A reboot would erase both.
Right: neither says "saved", and each says why. (CONTROL: the folder is marked as a test's, and both save.) Needs root, unshare, mkfs.ext4 and a loop device."""

import os
import subprocess
import sys

if not os.environ.get("HR_ISOLATED"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "HR_ISOLATED": "1"})
import atexit

from apps import resident, send
from nodes import node_status, start_node
from regions import gateway, link, region
from rig import CONTROL, TMP, finish, kill


def mount(place, *options):
    os.mkdir(place), subprocess.run(["mount", *options, place], check=True)
    atexit.register(subprocess.run, ["umount", "-l", f"{TMP}/{place}"])


if not CONTROL:
    os.remove("harbor-scratch")
region(gateway("hall", 0), gateway("shop", 1), link("hall", "shop"))
mount("ram", "-t", "tmpfs", "tmpfs")
subprocess.run(["mkfs.ext4", "-q", "ram/card", "200M"], check=True, capture_output=True)
mount("card", "-o", "loop", "ram/card")
for folder in "card/hall", "card/upper", "card/work", "lower":
    os.mkdir(folder)
mount("cove/nodes/hall/data", "--bind", "card/hall")
layers = f"lowerdir={TMP}/lower,upperdir={TMP}/card/upper,workdir={TMP}/card/work"
mount("cove/nodes/shop/data", "-t", "overlay", "-o", layers, "overlay")
seen = []
for i, name in enumerate(["hall", "shop"]):
    child = start_node(name, i, 30)
    resident(f"ana-{name}", name)
    is_saved = send(f"ana-{name}", resident(f"ben-{name}", name), "The road is open", "saved", 10)
    seen.append((bool(is_saved), any("in memory" in it["cause"] for it in node_status(i)["problems"])))
    kill(child)
finish(seen == [(CONTROL, not CONTROL)] * 2, "neither saves, and both say why", f"(saved, says why): {seen}")
