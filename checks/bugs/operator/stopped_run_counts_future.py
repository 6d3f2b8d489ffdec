"""After `--until-s`, `harbor check` counts calls and alerts that were never made as never shown.

The fiber is cut at second 1. A call and an alert at second 5 cross the radio within seconds. Another call is due at
second 100, and another alert at second 500. The run is stopped at second 60, so those two were never made. Texts that
were never sent are left out of the figures, and the report's own tables leave out these too.

The control has no call or alert after the stop.
"""

import json

from rig import CONTROL, finish, harbor
from scenarios import channel, link, node, scenario, step

later = [
    step(100, "call", id=3, from_="amy", text="help"),
    step(500, "alert", id=4, from_="desk", text="All clear"),
]
scenario(
    "story",
    node("A", 0) + node("B", 5) + link("A", "B", "fiber", 10**9) + channel("air", ["A", "B"]),
    {"ana": "A", "amy": "A", "ben": "B", "desk": "B"},
    [
        step(1, "cut", carrier="fiber"),
        step(5, "call", id=1, from_="ana", text="help"),
        step(5, "alert", id=2, from_="desk", text="Go uphill"),
        *([] if CONTROL else later),
        step(600, "send", id=5, from_="ana", to="ben", class_="normal", text="hello"),
        step(900, "end"),
    ],
    desks=["desk"],
)
harbor("sim", "story", "--out", "out", "--until-s", 60)
figures = json.loads(harbor("check", "story", "out", "--json", must=False).stdout)["figures"]
names = ["radio_call_count", "radio_call_p99_s", "desks_each_call", "alert_unshown", "alert_p99_s"]
got = {name: figures[name] for name in names}
finish(
    "never" not in got.values()
    and (got["radio_call_count"], got["desks_each_call"], got["alert_unshown"]) == (1, 1, 0),
    "one call, which one desk showed, and an alert that everyone saw",
    got,
)
