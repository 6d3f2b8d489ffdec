"""A hurricane warning names two zones by their codes, and the office cancels it for one. The alerter opens the newest file first, which is refused, and then the warning.
Right: the north is warned, as in the other order. The warning is refused as cancelled, and nobody is warned. (CONTROL: she opens the warning first.)"""

from listings import alerts
from office import cap, headlines, placed_info, start_shores, two_shores
from rig import CONTROL, finish, until


def zones(*codes):
    return "; ".join(codes), "".join(
        f"<geocode><valueName>UGC</valueName><value>{it}</value></geocode>" for it in codes
    )


warning = ("one", -30, "Alert", [], placed_info("Hurricane warning", *zones("MEZ029", "MEZ030")))
lifting = ("two", -20, "Cancel", [("one", -30)], placed_info("Cancelled for the south", *zones("MEZ030")))
two_shores()
start_shores(60)
done = [cap(*file) for file in ([warning, lifting] if CONTROL else [lifting, warning])]
finish(
    until(lambda: headlines("nia") == ["Hurricane warning"], 10),
    "the north is warned",
    f"Nia has {alerts('nia')}, and the commands said {[(it.returncode, it.stderr) for it in done]}",
)
