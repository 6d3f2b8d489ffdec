"""A boil-water notice lasts a week. In that week 15 short warnings come and are cancelled, and then a tsunami warning is due.
In the control, the notice was cancelled too."""

import json

from apps import app, lines, page
from office import SOUTH, cap, info, sirens, start_shores, two_shores
from rig import CONTROL, finish

two_shores()
start_shores(within_s=10)
page("desk", 0), page("nia", 1), page("sam", 2)


def thread(done):
    return json.loads(done.stdout)["thread"]


notice = thread(app("desk", "alert", "send", "Boil your water", "--hours", 168))
if CONTROL:
    app("desk", "alert", "cancel", notice)
for n in range(15):
    app("desk", "alert", "cancel", thread(app("desk", "alert", "send", f"Road {n} is closed", "--hours", 1)))
current = sum(a["state"] == "current" for a in lines("desk", "alert", "list"))
done = cap("wave-1", 0, "Alert", [], info("Tsunami warning", SOUTH))
south = sirens("sam")
finish(
    any("Tsunami" in text for text in south) and (CONTROL or "Boil your water" in south),
    "the warning is issued, as the limit is 16 current alerts",
    f"with {current} current: exit {done.returncode}, {done.stderr.strip()!r}; residents read {south}",
)
