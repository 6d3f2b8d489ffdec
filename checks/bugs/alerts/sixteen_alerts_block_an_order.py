"""An alerter has sent 16 notices, which are all in force, and now orders an evacuation. Right: it sounds, and they stay.
(Control: she has sent 15.)"""

from apps import app, page
from office import sirens, start_shores, two_shores
from rig import CONTROL, finish

two_shores(), start_shores(60), page("desk", 0)
notices = [f"Road {number} is closed" for number in range(15 if CONTROL else 16)]
for notice in notices:
    app("desk", "alert", "send", notice)
done = app("desk", "alert", "send", "Leave now", must=False)
texts = sirens("sam")
finish(
    sorted(texts) == sorted([*notices, "Leave now"]),
    "all of them are in force",
    f"exit code {done.returncode} with {done.stderr!r}, and Sam reads {texts}",
)
