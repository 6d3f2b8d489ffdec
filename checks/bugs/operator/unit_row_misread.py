"""A sheet has a row of units under its header, or a unit in a heading. Right, by the row of `units_misread`: `import` reads the unit, or refuses with the cause.
(CONTROL: the units are written as "ft", "in" and "thousands".)"""

import re

from rig import CONTROL, finish, harbor

CASES = [
    ("Height", "ft above ground", "ft"),
    ("Height (in)" + " above ground" * (not CONTROL), "", ""),
    ("Population", "x1000", "thousands"),
]
wrong = []
for i, (heading, *units) in enumerate(CASES):
    open("sites.csv", "w").write(
        f"Name,Lat,Lon,{heading}\n,,,{units[CONTROL]}\nHall,45,-123,100\nFarm,45.01,-123,100\n"
    )
    if harbor("region", "import", "sites.csv", f"{i}.toml", "--band", "us915", must=False).returncode == 0:
        wrong += [
            (heading, units[CONTROL], it)
            for it in re.findall(r"(?m)^(?:height_m|residents) = 100$", open(f"{i}.toml").read())[:1]
        ]
finish(not wrong, "each unit is read or refused", wrong)
