"""Ben writes to Ana from the hall, whose disk has 7 MB, and turns his phone off. She sends him a photo of 5 MB, which the hall saves. Her gateway
repeats it after some seconds, and then loses power. The hall should still save Eve's text, as 2 MB are free.
In the control he has not written to Ana.
Needs unshare, mount and ip."""

import atexit
import os
import subprocess
import time

import isolated  # noqa: F401
from apps import app, lines, page, resident, send
from nodes import node, node_status, start_node
from regions import gateway, link, region
from rig import CONTROL, TMP, finish, until

region(gateway("quay", 0), gateway("hall", 1), link("quay", "hall"))
os.mkdir(data := f"{TMP}/cove/nodes/hall/data")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=7m", "card", data], check=True)
atexit.register(subprocess.run, ["umount", "-l", data])
ana, ben, eve = resident("ana", "quay"), resident("ben", "quay"), resident("eve", "hall")
start_node("hall", 1, within_s=30)
assert send("ben", eve if CONTROL else ana, "I'm at the hall", "saved", 60)
quay = node("quay")
assert until(lambda: (status := node_status(0)) and status["node"]["reachable_nodes"] == 2, 30)
phone, _ = page("ana", 0), page("eve", 1)
assert until(lambda: [lines(who, "status")[0]["gateway"] for who in ("ana", "eve")] == ["quay", "hall"], 60)
time.sleep(5)
open("roof.bin", "wb").write(os.urandom(5_000_000))
app("ana", "send", "--to", ben, "--file", "roof.bin")
until(lambda: node_status(1)["node"]["store"]["failing"], 50)
phone.kill(), quay.kill(), time.sleep(30)
status, room = node_status(1), os.statvfs(data)
is_sent = send("eve", ana, "The road is open", "saved", 30)
finish(
    is_sent and not status["node"]["store"]["failing"],
    "the hall's store works",
    f"Eve's text is {lines('eve', 'list', ana)[-1]['state']}; {room.f_bavail * room.f_frsize} B are free; "
    f"{status['node']['store']}; {status['node']['counts']}; {status['problems']}",
)
