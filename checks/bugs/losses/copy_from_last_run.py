"""Ana's folder is copied while her app runs, as a nightly backup would. She sends "ok", closes the app, lays the copy over the folder, and
answers "ok" once more. Ben must get both. The gateway's clock is off, so that no time of writing tells the two apart. Needs libfaketime.
(CONTROL: the app has been started again since the copy, so that it notices.)"""

import signal

from apps import app, friends, lines, page, send
from clocks import wrong_clock
from folders import copy_files
from regions import gateway, region
from rig import CONTROL, finish, kill, spawn, until

region(gateway("quay", 0))
ana, ben = friends("quay", "quay")
spawn("quay", "node", "cove/nodes/quay/node.toml", env=wrong_clock("+2h")), page("ben", 1)
running = page("ana", 0)
assert send("ana", "ben", "Hello") and send("ben", "ana", "Hello to you") and send("ana", "ben", "All well?")
running.send_signal(signal.SIGSTOP)
copy_files("ana", "copy")
running.send_signal(signal.SIGCONT)
assert send("ana", "ben", "ok")
kill(running)
if CONTROL:
    app("ana", "card")
copy_files("copy", "ana")
page("ana", 2)
history = lines("ana", "list", "ben")
assert "ok" not in [m["text"] for m in history], history
assert ("restored" in [m["state"] for m in history]) == CONTROL, history
send("ana", "ben", "ok")


def texts():
    return [m["text"] for m in lines("ben", "list", "ana") if m["text"]]


finish(
    until(lambda: texts().count("ok") == 2, 60),
    'Ben has "ok" twice',
    f"he has {texts()}, and Ana's last is {lines('ana', 'list', 'ben')[-1]['state']}",
)
