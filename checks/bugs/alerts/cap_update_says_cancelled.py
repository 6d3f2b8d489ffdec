"""A warning tells both shores to leave. Its Update has a block for each shore, and still tells both to leave. Nobody may be told that the warning is cancelled.
In the control, the Update has one block, as the warning had."""

from apps import lines, page
from office import box, cap, headlines, placed_info, start_shores, two_shores
from rig import CONTROL, finish, until

two_shores()
start_shores(within_s=30)
page("nia", 1), page("sam", 2)
assert cap("tide-1", -30, "Alert", [], placed_info("Leave now", "The coast", box(43.9, 44.4))).returncode == 0
assert until(lambda: headlines("nia") and headlines("sam"), 30)
shores = (
    [("The coast", box(43.9, 44.4))]
    if CONTROL
    else [("North shore", box(44.2, 44.4)), ("South shore", box(43.9, 44.1))]
)
assert (
    cap(
        "tide-2", -1, "Update", [("tide-1", -30)], *(placed_info("Leave at once", *shore) for shore in shores)
    ).returncode
    == 0
)
assert until(lambda: headlines("nia") == headlines("sam") == ["Leave at once"], 30)
news = [
    (who, a["state"], a["wordings"][0]["text"])
    for who in ("nia", "sam")
    for a in lines(who, "alert", "list")
    if a["is_news"]
]
finish(all(state == "current" for _, state, _ in news), "no resident has news of a cancellation", news)
