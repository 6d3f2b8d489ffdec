"""A list of sites in Wellington gives degrees and minutes, and its headings say "S" and "E". The sites must be south of the equator, or the import must object.
In the control, the headings have only the point of the compass."""

import re

from rig import CONTROL, finish, harbor

wrong = []
for n, notation in enumerate(["deg min ", "DD MM.mm "]):
    notation = "" if CONTROL else notation
    open("sites.csv", "w").write(
        f"Name,Latitude ({notation}S),Longitude ({notation}E),Population\nHall,41 17.4,174 46.8,200\nSchool,41 18.0,174 47.4,300\n"
    )
    done = harbor(
        "region",
        "import",
        "sites.csv",
        f"{n}.toml",
        "--band",
        "other",
        "--frequency-hz",
        917_000_000,
        "--duty",
        0.1,
        must=False,
    )
    place = done.returncode == 0 and [
        round(float(x), 2) for x in re.findall(r"(?m)^l\w+itude = (\S+)", open(f"{n}.toml").read())[:2]
    ]
    if place != [-41.29, 174.78] and "Latitude" not in done.stderr:
        wrong.append(
            f"'Latitude ({notation}S)' gives exit {done.returncode}, {place} and warnings {done.stderr.strip()!r}"
        )
finish(not wrong, "the hall is at -41.29, 174.78", "; ".join(wrong) or "it is")
