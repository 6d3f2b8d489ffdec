"""An alerter sends long notices until her key has used its 8,000 bytes of the hour, and then orders an evacuation.
Right: it sounds at once where it needs no air. (Control: she has sent five.)"""

import hashlib

from apps import app, page
from office import sirens, start_shores, two_shores
from rig import CONTROL, finish

two_shores(), start_shores(60), page("desk", 0)
for number in range(5 if CONTROL else 40):
    words = " ".join(hashlib.sha256(bytes([number, part])).hexdigest() for part in range(20))
    if app("desk", "alert", "send", words, must=False).returncode:
        break
done = app("desk", "alert", "send", "Leave now", must=False)
finish("Leave now" in sirens("sam"), "the order sounds", f"exit code {done.returncode} with {done.stderr!r}")
