"""As `backup_takes_waiting_mail`, but Ben writes two sticks at once, with a `harbor app backup` for each, and restores the first.
Right: he reads Ana's text, from the backup or from the gateway. Needs strace. (CONTROL: he writes one stick.)"""

import signal
import subprocess
import threading

from apps import app, lines, page, resident
from nodes import start_node
from regions import gateway, region
from rig import CONTROL, HARBOR, finish, until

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
hall.send_signal(signal.SIGSTOP)
threading.Timer(0.5, hall.send_signal, [signal.SIGCONT]).start()
backup = [*SLOW_STICK, HARBOR, "app", "--folder", "ben", "backup"]
sticks = ["ben.backup"] if CONTROL else ["ben.backup", "second.backup"]
runs = [subprocess.Popen([*backup, stick], stdin=subprocess.PIPE) for stick in sticks]
for run in runs:
    run.stdin.write(b"correct horse\n"), run.stdin.close()
assert not any(run.wait(120) for run in runs)
app("laptop", "restore", "ben.backup", input="correct horse\n")
page("ana", 0)
finish(
    until(lambda: read("laptop"), 30),
    "he reads the text",
    f"he reads {read('laptop')}, Ana's is {lines('ana', 'list', 'ben')[0]['state']}, and the old folder has {read('ben')}",
)
