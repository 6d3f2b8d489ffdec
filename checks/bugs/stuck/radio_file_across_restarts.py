"""A file of 30 KB needs about 100 s of air. Both of its nodes are killed and started again after each 70 s. The file should go on from where it
was, and reach the far node within five lives. (CONTROL: no node restarts.)"""

import os
import time

from apps import app, resident
from nodes import node, node_status
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish, kill, until

air, radio = Air(BASE + 12), modem(tcp=f"127.0.0.1:{BASE + 12}")
region(gateway("quay", 0) + radio, gateway("isle", 1, kind="radio") + radio, channel("quay", "isle"))
ana, ben = resident("ana", "quay"), resident("ben", "isle")
nodes = [node("quay"), node("isle")]
assert until(lambda: node_status(0) and node_status(1) and len(air.modems) == 2, 30)
open("map.bin", "wb").write(os.urandom(30_000))
app("ana", "send", "--to", ben, "--file", "map.bin", "--until", "saved")


def has_come():
    time.sleep(1)
    return (status := node_status(1)) and status["node"]["store"]["live_bytes"] > 30_000


for _ in range(5):
    if crossed := until(has_come, 70):
        break
    if not CONTROL:
        for each in nodes:
            kill(each)
        nodes = [node("quay"), node("isle")]
        assert until(lambda: node_status(0) and node_status(1), 30)
finish(crossed, "the file crosses within five lives", f"crossed={bool(crossed)}")
