"""A fire service parts the lines of its description with escaped <br/> tags.
Right: they become line breaks. (Control: blank lines part them.)"""

from apps import page
from browser import Browser
from office import NORTH, cap, info, start_shores, two_shores
from rig import CONTROL, finish, until

two_shores(), start_shores(60), page("nia", 1)
parts = ("\n\n" if CONTROL else "&lt;br/&gt;").join(
    ["Level: leave now", "Open: Mill Lane", "Closed: Shore Road"]
)
done = cap(
    "one",
    -1,
    "Alert",
    [],
    info("Heath fire", NORTH).replace("<area>", f"<description>{parts}</description><area>"),
)
browser = Browser("nia")
shown = until(lambda: browser.js("document.querySelector('.public-alert .words')?.innerText"), 60)
finish(
    "<br" not in shown and "Open: Mill Lane" in shown.splitlines(),
    "the page shows three lines and no tags",
    f"exit code {done.returncode} with {done.stderr!r}, and the page says {shown!r}",
)
