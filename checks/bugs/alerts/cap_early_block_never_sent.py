"""A file's first block warns the south from a little later, and its second warns the north now. The alerter issues it, and again when the first block is in effect, as the command tells her to.
Right: each shore has its warning. (Control: the blocks are in the other order.)"""

import time

from apps import page
from office import START, at, box, cap, headlines, placed_info, start_shores, two_shores
from rig import CONTROL, finish, until

two_shores()
start_shores(within_s=30)
page("nia", 1), page("sam", 2)
SLACK_S = 300  # a block counts as in effect this long before its time
due = time.time() + 20
later = placed_info(
    "Leave the south shore",
    "South",
    box(43.9, 44.1),
    more=f"<effective>{at((due + SLACK_S - START) / 60)}</effective>",
)
now = placed_info("Leave the north shore", "North", box(44.2, 44.4))
blocks = [now, later] if CONTROL else [later, now]
assert "issue it again" in cap("flood", -1, "Alert", [], *blocks).stderr
assert until(lambda: headlines("nia"), 30)
time.sleep(max(0, due + 3 - time.time()))
done = cap("flood", -1, "Alert", [], *blocks)
until(lambda: headlines("sam"), 15)
again = cap("flood", -1, "Alert", [], *blocks)
until(lambda: headlines("sam"), 15)
finish(
    headlines("sam") == ["Leave the south shore"] and headlines("nia") == ["Leave the north shore"],
    "each shore has its warning",
    f"exit {done.returncode} {done.stderr.strip()!r}, then exit {again.returncode}; south has {headlines('sam')}, north {headlines('nia')}",
)
