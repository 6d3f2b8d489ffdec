"""A scenario that `--validate` passes ends `harbor sim` with an error and no summary, at a desk's first alert past its limit.

A desk sends a bulletin every five minutes, and each of a scenario's alerts lasts 24 hours. Either `--validate` should name the
line, or the run should go on and leave a record that `harbor check` can read.

The control has 256 bulletins.
"""

import os

from rig import CONTROL, finish, harbor
from scenarios import link, node, scenario, step

turns = range(256 if CONTROL else 257)
scenario(
    "story",
    node("A", 0) + node("B", 5) + link("A", "B", "wifi", 10**7),
    {"ana": "A", "desk": "B"},
    [
        *(step(5 + 300 * turn, "alert", id=turn, from_="desk", text=f"Bulletin {turn}") for turn in turns),
        step(80000, "end"),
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
