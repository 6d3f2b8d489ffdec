"""Ana writes two texts while the gateway is off, and her folder is copied while her app runs. She cancels the first, and the second is delivered.
The copy is then laid over her folder, unnoticed, and sends both. Ben must have the second only once. (CONTROL: she cancels nothing.)"""

import signal
import time
from pathlib import Path

from apps import app, friends, lines, page, send
from folders import copy_files
from nodes import node
from regions import gateway, region
from rig import CONTROL, finish, kill, stop, until


def texts():
    return [m["text"] for m in lines("ben", "list", "ana") if m["text"]]


def states():
    return [m["state"] for m in lines("ana", "list", "ben")]


region(gateway("quay", 0))
ana, ben = friends("quay", "quay")
quay, _, running = node("quay"), page("ben", 1), page("ana", 0)
assert send("ana", "ben", "Hello") and send("ben", "ana", "Hello to you") and send("ana", "ben", "All well?")
stop(quay)
assert send("ana", "ben", "Bring four cans", "waiting") and send("ana", "ben", "Bring two cans", "waiting")
time.sleep(2)
running.send_signal(signal.SIGSTOP)
copy_files("ana", "copy")
running.send_signal(signal.SIGCONT)
if not CONTROL:
    app("ana", "cancel", lines("ana", "list", "ben")[-2]["id"])
node("quay")
assert until(lambda: states()[-1] == "delivered", 60)
kill(running)
# The cancel has renamed the folder's mark. A snapshot of the disk would undo that too.
[mark], [earlier] = (Path(folder).glob("app.run-*") for folder in ("ana", "copy"))
mark.rename(mark.with_name(earlier.name))
copy_files("copy", "ana")
page("ana", 2)
assert until(lambda: states().count("delivered") == 4, 150), states()
finish(texts().count("Bring two cans") == 1, "Ben has each text once", f"he has {texts()}")
