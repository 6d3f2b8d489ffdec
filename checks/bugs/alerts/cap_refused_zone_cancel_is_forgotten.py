"""A warning for two zones is updated for one, and then cancelled there. The alerter opens the warning, the cancellation, which is refused, and the update.
Right: nothing is in force, as in the order of sending. The cancelled update sounds, with no word of its cancellation. (CONTROL: that order.)"""

from listings import alerts
from office import cap, headlines, placed_info, start_shores, two_shores
from rig import CONTROL, finish, until


def zones(*codes):
    return "; ".join(codes), "".join(
        f"<geocode><valueName>UGC</valueName><value>{it}</value></geocode>" for it in codes
    )


update = ("two", -20, "Update", [("one", -30)], placed_info("Leave now", *zones("MEZ029")))
lifting = ("three", -10, "Cancel", [("one", -30), ("two", -20)], placed_info("All clear", *zones("MEZ029")))
two_shores()
start_shores(60)
cap("one", -30, "Alert", [], placed_info("Be ready", *zones("MEZ029", "MEZ030")))
done = [cap(*file) for file in ([update, lifting] if CONTROL else [lifting, update])]
finish(
    until(lambda: not headlines("nia"), 10),
    "nothing is in force",
    f"Nia has {alerts('nia')}, and the commands said {[(it.returncode, it.stderr) for it in done]}",
)
