"""An alerter issues a CAP warning whose words nearly fill an alert. Her colleague opens its Cancel. Right: the warning ends. (CONTROL: it is shorter.)"""

from apps import resident
from listings import alerts
from nodes import start_first
from office import box, cap, headlines, placed_info
from rig import CONTROL, finish, until
from shores import two_alerters

two_alerters()
resident("nia", "north")
start_first("north", "south")
WORDS = ("Leave now. " * 800)[: 7000 if CONTROL else 7830]
assert cap("one", -30, "Alert", [], placed_info(WORDS, "North", box(44.2, 44.4))).returncode == 0
assert until(lambda: alerts("night") and headlines("nia"), 30)
done = cap("two", -10, "Cancel", [("one", -30)], who="night")
finish(
    until(lambda: not headlines("nia"), 10),
    "the warning ends",
    f"the Cancel exits with {done.returncode} and {done.stderr!r}, and Nia has {[it[1:] for it in alerts('nia')]}",
)
