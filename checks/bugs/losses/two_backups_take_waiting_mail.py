"""As `backup_takes_waiting_mail`, but Ben writes two sticks at once, with a `harbor app backup` for each, and restores the first.
Right: he reads Ana's text, from the backup or from the gateway. Needs strace. (CONTROL: he writes one stick.)"""

import os
import signal
import subprocess
import threading

from rig import HARBOR, app, finish, gateway, lines, node, node_status, page, region, resident, until

CONTROL = os.environ.get("CONTROL") == "1"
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


def start_gateway():
    hall = node("hall")
    assert until(lambda: node_status(0), 30)
    return hall


region(gateway("hall", 0))
ana, ben, hall = resident("ana", "hall"), resident("ben", "hall"), start_gateway()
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
