"""A cut-off gateway holds five saved texts, and its card fails some reads during an export. The export should take all five, or else say so and
exit 1. In the control every read works. Needs strace, which fails the reads."""

import os
import subprocess
import time

from apps import lines, page, resident, send
from nodes import node_status, start_node
from regions import gateway, link, region
from rig import CHILDREN, CONTROL, finish, harbor, kill, until

region(gateway("isle", 0), gateway("town", 1), link("isle", "town"))
ana, ben = resident("ana", "isle"), resident("ben", "town")
isle = start_node("isle", 0, within_s=10)
for n in range(5):
    assert send("ana", ben, f"Text {n}", "saved", 20, *["--emergency"] * (n == 0))
os.mkdir("stick")
if not CONTROL:
    CHILDREN.insert(
        0,
        fault := subprocess.Popen(
            [
                "strace",
                "-f",
                "-qq",
                "-o",
                "/dev/null",
                "-e",
                "trace=pread64,preadv2",
                "-e",
                "inject=preadv2:error=EAGAIN",  # Nothing is in the page cache.
                "-e",
                "inject=pread64:error=EIO:when=" + os.environ.get("WHEN", "1+2"),
                "-p",
                str(isle.pid),
            ]
        ),
    )
    time.sleep(2)
done = harbor("export", "cove/nodes/isle/node.toml", "stick", "--to", "town", "--all", must=False)
problems = node_status(0)["problems"]
kill(isle)
start_node("town", 1, within_s=10)
harbor("import", "cove/nodes/town/node.toml", "stick", must=False)
page("ben", 1)


def texts():
    return [m["text"] for m in lines("ben", "list", ana) if m["text"]]


until(lambda: len(texts()) == 5, 15)
finish(
    len(texts()) == 5 or done.returncode == 1,
    "all five cross, or the export exits 1",
    f"Ben has {texts()}; the export exited {done.returncode}, and said {done.stdout + done.stderr!r}; the node listed {problems}",
)
