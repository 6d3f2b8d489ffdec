"""A warning's outline ends a kilometre short of the north gateway, which is warned as it is within 2 km. A Cancel lifts only the western half. The eastern half, which is as near, stays warned.
Right: the north stays warned. (Control: the gateway is inside the eastern half.)"""

import time

from apps import page
from office import cap, headlines, placed_info, start_shores, two_shores
from rig import CONTROL, finish, until

two_shores()
start_shores(within_s=30)
page("nia", 1), page("sam", 2)
top = 44.31 if CONTROL else 44.291


def shape(west, east):
    return f"<polygon>44.2,{west} {top},{west} {top},{east} 44.2,{east} 44.2,{west}</polygon>"


assert cap("flood", -30, "Alert", [], placed_info("Leave", "Both banks", shape(-68.1, -67.9))).returncode == 0
assert until(lambda: headlines("nia"), 30)
done = cap(
    "west", -1, "Cancel", [("flood", -30)], placed_info("All clear", "West bank", shape(-68.1, -68.015))
)
time.sleep(4)
finish(
    headlines("nia"),
    "the gateway beside the east bank stays warned",
    f"exit {done.returncode}; north has {headlines('nia')}",
)
