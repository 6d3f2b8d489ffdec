"""Ana backs up, calls, and reads Maria's reply. She restores the backup, and Maria's colleague Dev then replies too. A line holds the place of Maria's reply,
which nobody will send again, as it was delivered. Right: no line says that it is still on its way. (CONTROL: she doesn't restore.)"""

import shutil
import time

from apps import app, lines, resident, send
from desks import appoint_desks, attach
from nodes import node
from regions import gateway, region
from rig import CONTROL, finish, stop, until

PASSPHRASE = "four words at least\n"


def thread() -> list[tuple[str, str | None]]:
    return [(line["state"], line["text"]) for line in lines("ana", "list", "Emergency call")]


region(gateway("hall", 0))
appoint_desks({"maria": "hall", "dev": "hall"})
resident("ana", "hall")
node("hall")
attach("maria", 0), attach("dev", 1)
ana = attach("ana", 2)
app("ana", "call", "The water is in the house")
app("ana", "backup", "backup", input=PASSPHRASE)
assert send("maria", lines("maria", "calls")[0]["contact"], "Go upstairs")
time.sleep(3)
if not CONTROL:
    stop(ana)
    shutil.rmtree("ana")
    app("ana", "restore", "backup", input=PASSPHRASE)
    attach("ana", 3)
assert send("dev", lines("dev", "calls")[0]["contact"], "A boat is coming")
finish(
    until(lambda: all(state != "pending" for state, _ in thread()), 90),
    "no line awaits a reply that will not come",
    f"Ana has {thread()}",
)
