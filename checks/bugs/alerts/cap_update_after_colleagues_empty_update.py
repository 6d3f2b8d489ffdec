"""A weather office warns, sends an update with no <info>, and then replaces that with other words. One alerter opens the first two
files, and her colleague the third. Right: residents have only the new words. (Control: one alerter opens all three.)"""

from office import headlines
from rig import CONTROL, finish, until
from shores import BOTH, issue, start_apart

start_apart()
issue("desk", "one", "Alert", [], ("Leave now", BOTH))
issue("desk", "two", "Update", ["one"])
issue("desk" if CONTROL else "night", "three", "Update", ["two"], ("Stay home", BOTH))
finish(until(lambda: headlines("nia") == ["Stay home"], 20), "Nia has only the new words", headlines("nia"))
