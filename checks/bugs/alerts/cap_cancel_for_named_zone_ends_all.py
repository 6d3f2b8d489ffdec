"""A hurricane warning names two zones by their codes, and draws none. The office cancels it for one of them. Right: it stays in force for the other, or
the alerter is stopped or warned. The command says nothing, and the whole region is told that it is cancelled. (CONTROL: the zones have outlines.)"""

import time

from listings import alerts
from office import box, cap, headlines, placed_info, start_shores, two_shores
from rig import CONTROL, finish

OUTLINES = {"MEZ029": box(44.2, 44.4), "MEZ030": box(43.9, 44.1)}


def zones(*codes):
    geocodes = [f"<geocode><valueName>UGC</valueName><value>{it}</value></geocode>" for it in codes]
    return "; ".join(codes), "".join([OUTLINES[it] for it in codes if CONTROL] + geocodes)


two_shores()
start_shores(60)
cap("one", -30, "Alert", [], placed_info("Hurricane warning", *zones("MEZ029", "MEZ030")))
assert headlines("nia") == ["Hurricane warning"]
done = cap("two", -20, "Cancel", [("one", -30)], placed_info("Cancelled for the south", *zones("MEZ030")))
time.sleep(3)
finish(
    headlines("nia") == ["Hurricane warning"],
    "the north stays warned, or the alerter is told",
    f"Nia has {alerts('nia')}, and the command exits with {done.returncode} and {done.stderr!r}",
)
