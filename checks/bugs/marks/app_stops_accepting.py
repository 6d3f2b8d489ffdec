"""For one second the app has no file descriptor to spare, and a script tries to reach it. Afterwards there are plenty again.
In the control, the limit is never lowered. Needs unshare and ip."""

import resource
import socket
import time

import isolated  # noqa: F401
from apps import app, page, resident
from nodes import node, node_status
from regions import gateway, region
from rig import CONTROL, finish, until

region(gateway("quay", 0))
resident("ana", "quay")
node("quay")
running = page("ana", 0)
assert until(lambda: (node_status(0) or {}).get("app_connections"), 10)
time.sleep(1)
usual = resource.prlimit(running.pid, resource.RLIMIT_NOFILE)
if not CONTROL:
    resource.prlimit(running.pid, resource.RLIMIT_NOFILE, (3, usual[1]))
with socket.socket(socket.AF_UNIX) as line:
    line.connect("ana/app.sock")
    time.sleep(1)
resource.prlimit(running.pid, resource.RLIMIT_NOFILE, usual)
time.sleep(3)
start = time.monotonic()
done = app("ana", "card", must=False)
finish(
    done.returncode == 0,
    "a command works again",
    f"exit code {done.returncode} after {time.monotonic() - start:.0f} s: {done.stderr}",
)
