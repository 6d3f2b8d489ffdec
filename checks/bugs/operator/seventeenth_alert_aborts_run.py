"""A scenario that `--validate` passes ends `harbor sim` with an error and no summary, at a desk's 17th alert in a day.

A desk sends a bulletin every hour, and each of a scenario's alerts lasts 24 hours. Either `--validate` should name the
line, or the run should go on and leave a record that `harbor check` can read.

The control has 16 bulletins.
"""

import os

from buyer_rig import link, node, scenario, step
from rig import CONTROL, finish, harbor

hours = range(16 if CONTROL else 17)
scenario(
    "story",
    node("A", 0) + node("B", 5) + link("A", "B", "wifi", 10**7),
    {"ana": "A", "desk": "B"},
    [
        *(step(5 + 3600 * hour, "alert", id=hour, from_="desk", text=f"Bulletin {hour}") for hour in hours),
        step(64800, "end"),
    ],
    desks=["desk"],
)
if harbor("scenario", "--validate", "story", must=False).returncode:
    finish(not CONTROL, "a refusal by --validate, or a whole run", "a refusal")
played = harbor("sim", "story", "--out", "out", must=False)
finish(
    played.returncode == 0 and os.path.exists("out/summary.json"),
    "a refusal by --validate, or a whole run",
    f"it was valid, and sim exited {played.returncode}: {played.stderr}",
)
