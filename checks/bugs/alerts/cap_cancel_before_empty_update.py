"""A weather office warns, sends an update with no <info>, and cancels that. The alerter opens the cancellation before the update.
Right: the warning ends once she has opened both. (Control: she opens them in order.)"""

from office import cap, headlines
from rig import CONTROL, finish, until
from shores import BOTH, SENT, issue, start_apart

start_apart()
issue("desk", "one", "Alert", [], ("Leave now", BOTH))
files = [("three", "Cancel", "two"), ("two", "Update", "one")]
for name, kind, earlier in reversed(files) if CONTROL else files:
    cap(name, SENT[name], kind, [(earlier, SENT[earlier])])
finish(until(lambda: not headlines("nia"), 20), "the warning ends", f"Nia is warned of {headlines('nia')}")
