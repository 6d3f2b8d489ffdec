"""An office warns of a gale that begins in two days. Only the element onset says when.
Right: the page gives the start. (Control: the headline has the start too.)"""

import time

from apps import page
from browser import Browser
from office import NORTH, START, at, cap, info, start_shores, two_shores
from rig import CONTROL, finish, until

start = time.localtime(START + 48 * 3600)
days = [time.strftime(form, start) for form in ["%b %-d", "%-d %b", "%Y-%m-%d", "%A"]]
two_shores(), start_shores(60), page("nia", 1)
headline = "Severe gale. Stay indoors" + (f" from {days[0]}" if CONTROL else "")
done = cap(
    "one",
    -1,
    "Alert",
    [],
    info(headline, NORTH, 72 * 60, f"<effective>{at(-1)}</effective><onset>{at(48 * 60)}</onset>"),
)
browser = Browser("nia")
shown = " ".join(until(lambda: browser.js("document.querySelector('.public-alert')?.innerText"), 60).split())
finish(
    any(day in shown for day in days),
    f"the page says that it starts on {days[0]}",
    f"exit code {done.returncode} with {done.stderr!r}, and the page says {shown!r}",
)
