"""A county's file is for phones only. It has a bare headline, no description, and its words in the parameter CMAMtext.
In the control, the parameter is CMAMlongtext."""

from apps import page
from office import SOUTH, cap, info, sirens, start_shores, two_shores
from rig import CONTROL, finish

two_shores()
start_shores(within_s=10)
page("desk", 0), page("nia", 1), page("sam", 2)
words = "Chlorine leak at the pier. Go inside and shut all windows."
parameter = f"<parameter><valueName>{'CMAMlongtext' if CONTROL else 'CMAMtext'}</valueName><value>{words}</value></parameter>"
done = cap("pier-1", -1, "Alert", [], info("County alert", SOUTH).replace("<area>", parameter + "<area>"))
south = sirens("sam")
finish(
    any(words in text for text in south),
    "residents read what to do",
    f"exit {done.returncode}, warnings {done.stderr.strip()!r}; they read {south}",
)
