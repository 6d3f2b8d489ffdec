"""An alerter works through a folder of CAP files, and not in the order of their `sent`.
In the control, the files are issued in that order."""

from apps import page
from office import NORTH, SOUTH, cap, info, sirens, start_shores, two_shores
from rig import CONTROL, finish

two_shores()
start_shores(within_s=10)
page("desk", 0), page("nia", 1), page("sam", 2)
order = (lambda files: files) if CONTROL else reversed
assert cap("dam-1", -30, "Alert", [], info("Dam watch", SOUTH)).returncode == 0
for file in order(
    [
        ("dam-2", -20, "Update", [("dam-1", -30)], info("The dam is holding, stay at home", SOUTH)),
        (
            "dam-3",
            -1,
            "Update",
            [("dam-1", -30), ("dam-2", -20)],
            info("The dam has failed, leave now", SOUTH),
        ),
    ]
):
    cap(*file)
south = sirens("sam")
assert cap("gas-1", -30, "Alert", [], info("Gas leak", NORTH)).returncode == 0
for file in order(
    [
        ("gas-2", -20, "Update", [("gas-1", -30)], info("The gas leak is spreading", NORTH)),
        ("gas-3", -1, "Cancel", [("gas-1", -30), ("gas-2", -20)]),
    ]
):
    cap(*file)
north = sirens("nia")
finish(
    len(south) == 1 and "leave now" in south[0] and not north,
    "the latest word stands: 'leave now' in the south, and nothing in the north",
    f"south has {south}, north has {north}",
)
