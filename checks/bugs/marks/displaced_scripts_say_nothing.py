"""Ana tries her backup on a spare laptop while `follow` runs on her usual one, which steps back.
Right: `follow`, `list` and `calls` there say that no mail comes. (CONTROL: the spare never connects, and none says so.)"""

import subprocess

from apps import app, resident
from desks import attach
from nodes import node
from regions import gateway, region
from rig import CHILDREN, CONTROL, HARBOR, finish, stop, until

PASSPHRASE = "four words at least\n"
IS_TRIED = not CONTROL


def start(command: str) -> subprocess.Popen[bytes]:
    with open(f"{command}.said", "w") as said:
        CHILDREN.append(subprocess.Popen([HARBOR, "app", "--folder", "ana", command], stderr=said))
    return CHILDREN[-1]


def warnings(command: str) -> int:
    return open(f"{command}.said").read().count("in use on another device")


region(gateway("hall", 0))
node("hall"), resident("ana", "hall")
app("ana", "backup", "backup", input=PASSPHRASE)
follow = start("follow")
assert until(lambda: '"gateway":"hall"' in app("ana", "status", must=False).stdout, 60)
if IS_TRIED:
    app("spare", "restore", "backup", input=PASSPHRASE)
    attach("spare", 0)
    until(lambda: warnings("follow"), 60)
assert follow.poll() is None
stop(follow)
start("list").wait(), start("calls").wait()
said = {command: warnings(command) for command in ("follow", "list", "calls")}
finish(set(said.values()) == {int(IS_TRIED)}, "each says once that it has stepped back, if it has", str(said))
