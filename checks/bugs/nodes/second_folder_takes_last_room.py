"""Quay has no link, and its one disk has 6 MiB free. By the manual its second folder then holds nothing. Residents save two photos and 120 long texts, which
are under 4 MB in all, for phones that are off. Ana then sends an emergency. Right: all are saved. (CONTROL: the second folder is on another disk.)
Needs unshare, mount and ip."""

import base64
import os
import shutil
import time
from pathlib import Path

import isolated  # noqa: F401
from apps import app, page, resident, send
from folders import DATA, ETC, mount
from nodes import node_status, start_node
from regions import gateway, region
from rig import CONTROL, finish


def size(folder):
    return sum(it.stat().st_size for it in Path(folder).rglob("*.log"))


region(gateway("quay", 0))
ana, ben, cy, zoe = (resident(who, "quay") for who in ("ana", "ben", "cy", "zoe"))
shutil.copytree(ETC, "etc")
mount("-t", "tmpfs", "-o", "size=6m", "card", ETC)
shutil.copytree("etc", ETC, dirs_exist_ok=True)
if CONTROL:
    (
        os.mkdir(ETC + "/node.second"),
        mount("-t", "tmpfs", "-o", "size=64m,mode=700", "stick", ETC + "/node.second"),
    )
start_node("quay", 0, 30), page("cy", 0)
for _ in range(2):
    open("photo.bin", "wb").write(os.urandom(1_350_000))
    app("cy", "send", "--to", zoe, "--file", "photo.bin")
time.sleep(10)
saved = 0
while saved < 120 and send("cy", zoe, base64.b64encode(os.urandom(6000)).decode(), "saved", 30):
    saved += 1
is_saved = send("ana", ben, "The roof is off", "saved", 60, "--emergency")
time.sleep(2)
finish(
    saved == 120 and is_saved,
    "120 texts and the emergency are saved",
    f"{saved} texts are, and the emergency={is_saved}; the store has {size(DATA)} B, the second folder {size(ETC + '/node.second')} B, "
    f"and the problems are {[it['cause'] for it in node_status(0)['problems']]}",
)
