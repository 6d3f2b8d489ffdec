"""A gateway with no links is full of short texts for absent residents, and their senders have closed their apps. It is restarted, as for an upgrade, and 20 s later its
data folder is wiped. Right: the second folder brings back as much as it held before the restart, which is about nine tenths. (CONTROL: no restart.)
With ALL set there is no restart either, and every saved text must come back."""

import json
import os
import shutil
import socket
import time
from pathlib import Path

from apart import counts, open_at, report, site, start
from apps import lines, resident
from listings import received
from regions import region
from rig import CONTROL, finish, kill, stop, until

ALL = bool(os.environ.get("ALL"))


def folder_kb():
    return sum(it.stat().st_size for it in Path("cove/nodes/hall/node.second").glob("*/*")) // 1000


region(site("hall", 0, storage_mib=0.5))
hall, saved = start("hall", 0), {}
for number in range(7):
    reader, writer = resident(f"reader{number}", "hall"), resident(who := f"writer{number}", "hall")
    child = open_at(0, who)
    with socket.socket(socket.AF_UNIX) as link:
        link.connect(who + "/app.sock")
        answers = link.makefile()
        for label in range(1, 451):
            command = {
                "do": "send",
                "contact": reader,
                "label": label,
                "content": {"text": f"We are all well, {label}"},
            }
            link.sendall(json.dumps(command).encode() + b"\n")
            while "status" in json.loads(answers.readline()):
                pass
    time.sleep(2), stop(child)
    saved[f"reader{number}", writer] = sum(it["state"] == "saved" for it in lines(who, "list", reader))
assert counts(0)["store"]["refuses_texts"], counts(0)["store"]
time.sleep(5)
sizes = [folder_kb()]
if not (CONTROL or ALL):
    stop(hall)
    hall = start("hall", 0)
time.sleep(20)
sizes, problems = [*sizes, folder_kb()], [it["part"] for it in report(0)["problems"]]
kill(hall)
shutil.rmtree("cove/nodes/hall/data")
start("hall", 0)
for reader, _ in saved:
    open_at(0, reader)
total = sum(saved.values())
shown = lambda: sum(len(received(*pair)) for pair in saved)  # noqa: E731
ok = until(lambda: time.sleep(4) or shown() >= total * (1 if ALL else 0.85), 75)
finish(
    ok,
    "the saved texts outlive the data folder",
    f"{shown()} of {total} are shown; the second folder had {sizes} kB, and the problems were {problems}",
)
