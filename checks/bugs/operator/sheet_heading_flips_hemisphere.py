"""The headings of a list of sites say how its coordinates are written. In the control, they are bare."""

import re

from rig import CONTROL, finish, harbor

SHEETS = [
    ("Latitude (D M S)", "Longitude (D M S)", "52 37 48", "1 17 24", "52 38 24", "1 18 36"),
    ("Latitude (south negative)", "Longitude (west negative)", "52.63", "1.29", "52.64", "1.31"),
]
wrong = []
for n, (latitude, longitude, *cells) in enumerate(SHEETS):
    headings = "Latitude,Longitude" if CONTROL else f"{latitude},{longitude}"
    open("sites.csv", "w").write(
        "Name,{},Population\nHall,{},{},200\nSchool,{},{},300\n".format(headings, *cells)
    )
    done = harbor("region", "import", "sites.csv", f"{n}.toml", "--band", "eu868", must=False)
    place = done.returncode == 0 and [
        round(float(x), 2) for x in re.findall(r"(?m)^l\w+itude = (\S+)", open(f"{n}.toml").read())[:2]
    ]
    if place != [52.63, 1.29]:
        wrong.append(
            f"{headings!r} gives exit {done.returncode}, {place} and warnings {done.stderr.strip()!r}"
        )
finish(not wrong, "the hall is at 52.63, 1.29", "; ".join(wrong) or "it is")
