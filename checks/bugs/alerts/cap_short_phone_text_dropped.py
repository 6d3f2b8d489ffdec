"""A county's file is for phones only. It has a bare headline, no description, and its words in the parameter CMAMtext.
In the control, the parameter is CMAMlongtext."""

import os
import time

from office import cap, info, sirens
from rig import app, finish, gateway, harbor, link, node, node_status, page, region, resident, until

CONTROL = os.environ.get("CONTROL")
NORTH, SOUTH = (
    "44.2,-68.1 44.4,-68.1 44.4,-67.9 44.2,-67.9 44.2,-68.1",
    "43.9,-68.1 44.1,-68.1 44.1,-67.9 43.9,-67.9 43.9,-68.1",
)


region(
    gateway("north", 0, x_km=None, latitude=44.3, longitude=-68.0),
    gateway("south", 1, x_km=None, latitude=44.0, longitude=-68.0),
    link("north", "south"),
)
harbor("region", "alerter", "cove.toml", "County", resident("desk", "north"))
time.sleep(1)
harbor("region", "sign", "cove.toml", "cove")
app("desk", "--region", "cove/region.plan", "card")
resident("nia", "north"), resident("sam", "south")
node("north"), node("south")
assert until(lambda: node_status(0) and node_status(1), 10)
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
