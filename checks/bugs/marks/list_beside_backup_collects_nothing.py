"""Ben's app is closed, and a text from Ana waits at his gateway. He starts `harbor app backup`, and leaves it at its prompt for 25 s while he
thinks of a passphrase. In another terminal he runs `list ana`. Right: it prints the text, or exits with 6. (CONTROL: he runs `list` after 2 s.)"""

import subprocess
import time

from apps import app, resident
from nodes import start_node
from regions import gateway, region
from rig import CONTROL, finish, spawn

region(gateway("hall", 0))
ana, ben = resident("ana", "hall"), resident("ben", "hall")
start_node("hall", 0, within_s=30)
app("ana", "add", ben, "--name", "ben"), app("ben", "add", ana, "--name", "ana")
app("ana", "send", "--to", "ben", "The road is open")
spawn("backup", "app", "--folder", "ben", "backup", "ben.backup", stdin=subprocess.PIPE)
time.sleep(2 if CONTROL else 25)
done = app("ben", "list", "ana", must=False)
finish(
    "The road is open" in done.stdout or done.returncode == 6,
    "the waiting text, or exit code 6",
    f"exit code {done.returncode} and {done.stdout[:200]!r}, {done.stderr!r}",
)
