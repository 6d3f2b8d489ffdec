"""A gateway's card hangs, so its syncs don't return and it can save nothing. Its status should list a problem, or say that its store is failing.
In the control its syncs fail at once. Needs strace, which delays the syncs."""

import subprocess
import time

from apps import lines, page, resident, send
from nodes import node_status, start_node
from regions import gateway, region
from rig import CHILDREN, CONTROL, finish, until

region(gateway("quay", 0))
ana, ben = resident("ana", "quay"), resident("ben", "quay")
quay = start_node("quay", 0, within_s=10)
page("ana", 0)
assert send("ana", ben, "All well", "saved")
fault = "error=EIO" if CONTROL else "delay_enter=900s"
CHILDREN.insert(
    0,
    subprocess.Popen(
        [
            "strace",
            "-f",
            "-qq",
            "-o",
            "/dev/null",
            "-e",
            "trace=fdatasync,fsync",
            "-e",
            f"inject=fdatasync,fsync:{fault}",
            "-p",
            str(quay.pid),
        ]
    ),
)
time.sleep(2)
assert not send("ana", ben, "The road is open", "saved", 10)
is_listed = until(lambda: (s := node_status(0))["problems"] or s["node"]["store"]["failing"], 240)
finish(
    is_listed,
    "within 250 s the status shows that the node can save nothing",
    f"problems {node_status(0)['problems']}; store {node_status(0)['node']['store']}; the text is {lines('ana', 'list', ben)[-1]['state']!r}",
)
