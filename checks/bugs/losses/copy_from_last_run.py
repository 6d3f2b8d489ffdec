"""Ana's folder is copied while her app runs, as a nightly backup would. She sends "ok", closes the app, lays the copy over the folder, and
answers "ok" once more. Ben must get both. The gateway's clock is off, so that no time of writing tells the two apart. Needs libfaketime.
(CONTROL: the app has been started again since the copy, so that it notices.)"""

import os
import shutil
import signal
from pathlib import Path

from rig import app, finish, gateway, lines, page, region, resident, send, spawn, until, wrong_clock


def copy(source, target):
    os.makedirs(target, exist_ok=True)
    for file in filter(Path.is_file, Path(source).iterdir()):
        shutil.copyfile(file, Path(target, file.name))


region(gateway("quay", 0))
ana, ben = resident("ana", "quay"), resident("ben", "quay")
app("ana", "add", ben), app("ben", "add", ana)
spawn("quay", "node", "cove/nodes/quay/node.toml", env=wrong_clock("+2h")), page("ben", 1)
running = page("ana", 0)
assert send("ana", "ben", "Hello") and send("ben", "ana", "Hello to you") and send("ana", "ben", "All well?")
running.send_signal(signal.SIGSTOP)
copy("ana", "copy")
running.send_signal(signal.SIGCONT)
assert send("ana", "ben", "ok")
running.kill(), running.wait()
if os.environ.get("CONTROL"):
    app("ana", "card")
copy("copy", "ana")
page("ana", 2)
history = lines("ana", "list", "ben")
assert "ok" not in [m["text"] for m in history], history
assert ("restored" in [m["state"] for m in history]) == bool(os.environ.get("CONTROL")), history
send("ana", "ben", "ok")


def texts():
    return [m["text"] for m in lines("ben", "list", "ana") if m["text"]]


finish(
    until(lambda: texts().count("ok") == 2, 60),
    'Ben has "ok" twice',
    f"he has {texts()}, and Ana's last is {lines('ana', 'list', 'ben')[-1]['state']}",
)
