"""Two separate warnings have the same stock text for phones and no expiry. Their polygons differ, and both hold the north gateway. They are issued one after the other.
The first is then cancelled, and the second must stay in force. In the control, their texts differ."""

import time

from apps import page
from office import box, cap, headlines, placed_info, start_shores, two_shores
from rig import CONTROL, finish, until

two_shores()
start_shores(within_s=30)
page("nia", 1), page("sam", 2)
for n, area in enumerate([box(44.2, 44.4), box(44.25, 44.6)]):
    text = f"<parameter><valueName>CMAMlongtext</valueName><value>Flash flood. Move to high ground{n if CONTROL else ''}</value></parameter>"
    assert (
        cap(
            f"river-{n}", -30 + n, "Alert", [], placed_info("Flood", f"River {n}", area, None, text)
        ).returncode
        == 0
    )
assert until(lambda: headlines("nia"), 30)
done = cap("end-0", -1, "Cancel", [("river-0", -30)])
time.sleep(4)
finish(
    headlines("nia"),
    "the second warning stays in force",
    f"exit {done.returncode}, warnings {done.stderr.strip()!r}; north has {headlines('nia')}",
)
