"""A file has two blocks with the same words, for this tide and the next. Nia reads the first, and it expires. The alerter issues the file again for
the second. Right: it sounds, as Nia had no warning in force. It comes as read. (CONTROL: the second block has other words.)"""

import time

from apps import lines
from commands import answer_to
from desks import attach
from listings import alerts
from office import START, at, cap, placed_info, start_shores, two_shores
from rig import CONTROL, finish, until
from shores import BOTH

two_shores()
start_shores(60)
attach("nia", 0)
end = (time.time() - START) / 60 + 0.5
later = "Leave the shore again" if CONTROL else "Leave the shore"
blocks = [
    placed_info("Leave the shore", *BOTH, expires=end),
    placed_info(later, *BOTH, more=f"<effective>{at(end + 5.2)}</effective>"),
]
assert cap("one", -30, "Alert", [], *blocks).returncode == 0
answer_to("nia", "mark_alert_read", id=until(lambda: lines("nia", "alert", "list"), 20)[0]["id"])
assert until(lambda: alerts("nia")[0][1] == "expired", 60)
time.sleep(16)
done = cap("one", -30, "Alert", [], *blocks)
assert done.returncode == 0, done.stderr
time.sleep(4)
seen = alerts("nia")
finish(("current", "here", "news") in [it[1:] for it in seen], "the second tide sounds", f"Nia has {seen}")
