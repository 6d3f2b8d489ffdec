"""Ana restores one backup three times, each time with other gateways up, and no earlier device runs again. The gateways then come back one by one.
Right: her only device keeps the identity. (CONTROL: she restores only twice.)"""

import shutil
import subprocess
import time

from apps import app, lines, resident
from desks import attach
from nodes import node
from regions import gateway, link, region
from rig import CONTROL, finish, kill

PASSPHRASE = "four words at least\n"
NAMES = ["hall", "hill", "quay"]
nodes: dict[str, subprocess.Popen[bytes]] = {}


def run_only(*names: str) -> None:
    for name in set(nodes) - set(names):
        nodes[name].kill(), nodes.pop(name).wait()
    nodes.update({name: node(name) for name in names if name not in nodes})


region(
    *(gateway(name, i) for i, name in enumerate(NAMES)),
    link("hall", "hill"),
    link("hill", "quay"),
    link("hall", "quay"),
)
run_only(*NAMES)
resident("ana", "hall")
ana = attach("ana", 0)
app("ana", "backup", "backup", input=PASSPHRASE)
time.sleep(2)
restores = [["hall", "hill"], ["hill"], ["quay"]]
for i, up in enumerate(restores[::2] if CONTROL else restores):
    kill(ana)
    run_only(*up)
    shutil.rmtree("ana")
    app("ana", "restore", "backup", input=PASSPHRASE)
    ana = attach("ana", 1 + i)
    time.sleep(3)
run_only("quay", "hall")
time.sleep(8)
run_only(*NAMES)
time.sleep(40)
network = lines("ana", "status")[0]["network"]
finish(network["pace"] != "displaced", "her only device keeps the identity", f"it says {network['text']!r}")
