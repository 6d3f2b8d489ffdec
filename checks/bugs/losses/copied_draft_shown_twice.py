"""Ana writes two texts while the gateway is off, and her folder is copied while her app runs. She cancels the first, and the second is delivered.
The copy is then laid over her folder, unnoticed, and sends both. Ben must have the second only once. (CONTROL: she cancels nothing.)"""

import os
import shutil
import signal
import time
from pathlib import Path

from rig import app, finish, gateway, lines, node, page, region, resident, send, until


def copy(source, target):
    os.makedirs(target, exist_ok=True)
    for file in filter(Path.is_file, Path(source).iterdir()):
        shutil.copyfile(file, Path(target, file.name))


def texts():
    return [m["text"] for m in lines("ben", "list", "ana") if m["text"]]


def states():
    return [m["state"] for m in lines("ana", "list", "ben")]


region(gateway("quay", 0))
ana, ben = resident("ana", "quay"), resident("ben", "quay")
app("ana", "add", ben), app("ben", "add", ana)
quay, _, running = node("quay"), page("ben", 1), page("ana", 0)
assert send("ana", "ben", "Hello") and send("ben", "ana", "Hello to you") and send("ana", "ben", "All well?")
quay.terminate(), quay.wait()
assert send("ana", "ben", "Bring four cans", "waiting") and send("ana", "ben", "Bring two cans", "waiting")
time.sleep(2)
running.send_signal(signal.SIGSTOP)
copy("ana", "copy")
running.send_signal(signal.SIGCONT)
if not os.environ.get("CONTROL"):
    app("ana", "cancel", lines("ana", "list", "ben")[-2]["id"])
node("quay")
assert until(lambda: states()[-1] == "delivered", 60)
running.kill(), running.wait()
copy("copy", "ana")
page("ana", 2)
assert until(lambda: states().count("delivered") == 4, 150), states()
finish(texts().count("Bring two cans") == 1, "Ben has each text once", f"he has {texts()}")
