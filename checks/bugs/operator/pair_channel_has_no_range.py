"""A channel that just two sites name loses its range in silence, so `harbor design` passes a radio hop of 118 km.

A sheet puts two sites 118 km apart, with masts of 10 m, on one channel. It is imported with `--range-km 6`. The design
should find the far site cut off, or at least the import, `validate` or the design should warn of that hop.

The control has a third site on the channel, beside the first.
"""

import re

from rig import CONTROL, finish, harbor

rows = [
    "Name,Lat,Lon,Height,Channel,Population,Dispatch",
    "Hall,45,-123,10,north,100,yes",
    "Far Camp,45,-121.5,10,north,100,",
]
open("sites.csv", "w").write("\n".join(rows + CONTROL * ["Pump,45.02,-123,10,north,5,"]) + "\n")
runs = [
    harbor("region", "import", "sites.csv", "region.toml", "--band", "us915", "--range-km", 6, must=False),
    harbor("region", "validate", "region.toml", must=False),
    harbor("design", "region.toml", "--steps", 0, "--jobs", 2, must=False),
]
said = "".join(run.stdout + run.stderr for run in runs)
print(said)
is_warned = re.search(r"(?m)^(warning|error).*(Far Camp|north|range| km)", said)
finish(
    bool(is_warned) or "It carries the storm" not in said,
    "a warning, or no pass",
    "a warning" if is_warned else "no warning, and " + " ".join(re.findall(r"(?m)^As .*\n.*", said)),
)
