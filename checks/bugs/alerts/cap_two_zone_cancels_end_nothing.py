"""A warning names two zones by their codes, and the office cancels it for one and then for the other. Right: it ends. Both files are refused, and it
stays in force. (CONTROL: the second Cancel names both zones.)"""

from listings import alerts
from office import cap, headlines, start_shores, two_shores, zoned_info
from rig import CONTROL, finish, until

two_shores()
start_shores(60)
cap("one", -30, "Alert", [], zoned_info("Hurricane warning", "MEZ029", "MEZ030"))
cap("two", -20, "Cancel", [("one", -30)], zoned_info("Over", "MEZ030"))
assert until(lambda: headlines("nia"), 20)
done = cap("three", -10, "Cancel", [("one", -30)], zoned_info("Over", "MEZ029", *["MEZ030"] * bool(CONTROL)))
finish(
    until(lambda: not headlines("nia"), 10),
    "the warning ends",
    f"Nia has {alerts('nia')}, and the command exits with {done.returncode} and {done.stderr!r}",
)
