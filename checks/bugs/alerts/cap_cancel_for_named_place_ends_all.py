"""A warning names two places, with no outline or code. The office cancels it for one. Right: it stays for the other, or the alerter is stopped or
warned. (CONTROL: the places have codes.)"""

import time

from listings import alerts
from office import cap, headlines, placed_info, start_shores, two_shores
from rig import CONTROL, finish


def place(words: str, name: str) -> str:
    code = f"<geocode><valueName>UGC</valueName><value>{name}</value></geocode>"
    return placed_info(words, name, code if CONTROL else "")


two_shores()
start_shores(60)
cap("one", -30, "Alert", [], place("Boil your water", "Northport"), place("Boil your water", "Southport"))
assert headlines("nia")
done = cap("two", -20, "Cancel", [("one", -30)], place("Lifted", "Southport"))
time.sleep(3)
finish(
    headlines("nia"),
    "the north stays warned, or the alerter is told",
    f"Nia has {alerts('nia')}, and the command exits with {done.returncode} and {done.stderr!r}",
)
