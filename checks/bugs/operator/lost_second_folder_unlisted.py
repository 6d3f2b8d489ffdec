"""A gateway with no links has its key on its card and its data on a second disk, as the manual advises. The card turns read-only, so after a restart the
node has no place for its second folder, and all saved mail has one copy. It logs that. Its status should list a problem, and the watch should not say that all is well.
In the control it is the data disk that turns read-only."""

import atexit
import os
import shutil
import subprocess

import isolated  # noqa: F401
from apps import friends, send
from islands import problems
from nodes import node_status
from regions import gateway, region
from rig import CONTROL, TMP, finish, harbor, spawn, stop, until


def mount(path):
    os.mkdir(path)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "none", path], check=True)
    atexit.register(subprocess.run, ["umount", "-l", f"{TMP}/{path}"])


def start():
    child = spawn("isle", "node", "card/node.toml", env={"HOME": TMP + "/card"})
    assert until(lambda: node_status(0), 30)
    return child


region(gateway("isle", 0))
mount("card"), mount("card/data")
shutil.copytree("cove/nodes/isle", "card", dirs_exist_ok=True)
ana, ben = friends("isle", "isle")
isle = start()
assert send("ana", ben, "One", "saved") and os.listdir("card/node.second")
stop(isle)
subprocess.run(["mount", "-o", "remount,bind,ro", "card/data" if CONTROL else "card"], check=True)
start()
send("ana", ben, "Two", "saved", 5)
is_listed = until(lambda: problems(0), 150)
watch = harbor("watch", "cove", "--once", must=False)
logged = [line for line in open("isle.log") if "WARN" in line]
finish(
    is_listed,
    "the node lists a problem",
    f"it lists {problems(0)}; the watch exited with {watch.returncode}; the log has {logged}",
)
