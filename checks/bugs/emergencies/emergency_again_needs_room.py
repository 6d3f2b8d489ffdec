"""An emergency is saved at a gateway that then dies for good. Its sender's app moves to the next gateway, whose card is
read-only, and where the recipient is. It should pass through memory like any emergency. In the control it is written after
the move. Needs unshare, mount and ip."""

import atexit
import signal
import subprocess

import isolated  # noqa: F401
from apps import lines, page, resident, send
from nodes import node, node_status
from regions import gateway, link, region
from rig import CHILDREN, CONTROL, TMP, finish, kill, until

region(gateway("quay", 0), gateway("hill", 1), link("quay", "hill"))
ana, ben = resident("ana", "quay"), resident("ben", "hill")
card = TMP + "/cove/nodes/hill"
subprocess.run(["mount", "--bind", card, card], check=True)
atexit.register(subprocess.run, ["umount", "-l", card])
quay, hill = node("quay"), node("hill")
assert until(lambda: node_status(0) and node_status(1), 10)
page("ana", 0), page("ben", 1)
assert send("ana", ben, "All well")
kill(hill)
CHILDREN[-1].send_signal(signal.SIGSTOP)  # Ben's phone sleeps through the outage.
subprocess.run(["mount", "-o", "remount,bind,ro", card], check=True)
if not CONTROL:
    assert send("ana", ben, "The roof is off", "saved", 10, "--emergency")
kill(quay)
CHILDREN[-1].send_signal(signal.SIGCONT)
node("hill")
assert until(lambda: all(lines(who, "status")[0]["gateway"] == "hill" for who in ("ana", "ben")), 60)
send(
    "ana",
    ben,
    "The roof is off" if CONTROL else "Did you get that?",
    "waiting",
    5,
    "--emergency",
)


def texts():
    return [m["text"] or m["state"] for m in lines("ben", "list", ana)]


is_shown = until(lambda: "The roof is off" in texts(), 150)
status = node_status(1)
finish(
    is_shown,
    "the emergency is shown within 150 s",
    f"Ben has {texts()}; hill drops {status['node']['drops']}, and its stuck_emergency is {status['stuck_emergency']}",
)
