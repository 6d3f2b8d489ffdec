"""Ben's app is closed, and a text from Ana waits at his gateway, which takes half a second to answer. To move to a new laptop he runs `harbor app backup` to a USB stick, whose syncs take
2 s, and nothing else on the old one. He restores the file on the new one. Right: he reads her text, from the backup or from the gateway. Needs strace.
(Control: the gateway is off while he makes the backup.)"""

import signal
import subprocess
import threading

from apps import app, lines, page, resident
from nodes import start_node
from regions import gateway, region
from rig import CONTROL, HARBOR, finish, stop, until

# Only the main thread, which writes the backup, is traced.
SLOW_STICK = [
    "strace",
    "-o",
    "/dev/null",
    "-e",
    "trace=fsync,fdatasync",
    "-e",
    "inject=fsync,fdatasync:delay_exit=2000000",
]


def read(who):
    return [it["text"] for it in lines(who, "list", "ana") if it["state"] == "received"]


region(gateway("hall", 0))
ana, ben, hall = resident("ana", "hall"), resident("ben", "hall"), start_node("hall", 0, within_s=30)
app("ana", "add", ben, "--name", "ben"), app("ben", "add", ana, "--name", "ana")
app("ana", "send", "--to", "ben", "The road is open")
if CONTROL:
    stop(hall)
else:
    hall.send_signal(signal.SIGSTOP)
    threading.Timer(0.5, hall.send_signal, [signal.SIGCONT]).start()
backup = [HARBOR, "app", "--folder", "ben", "backup", "ben.backup"]
subprocess.run([*SLOW_STICK, *backup], input=b"correct horse\n", check=True, timeout=120)
if CONTROL:
    start_node("hall", 0, within_s=30)
app("laptop", "restore", "ben.backup", input="correct horse\n")
page("ana", 0)
finish(
    until(lambda: read("laptop"), 30),
    "he reads the text",
    f"he reads {read('laptop')}, Ana's is {lines('ana', 'list', 'ben')[0]['state']}, and the old folder has {read('ben')}",
)
