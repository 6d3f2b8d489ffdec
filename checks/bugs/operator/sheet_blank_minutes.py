"""A list of sites has degrees, minutes and seconds in columns of their own, and one site's minutes, which are zero, are left blank.
Its seconds must not be read as minutes. In the control, the cell says 0."""

import re

from rig import CONTROL, finish, harbor

zero = "0" if CONTROL else ""
open("sites.csv", "w").write(
    f"Name,Latitude,Min,Sec,Longitude,Min,Sec,Population\nHall,53,{zero},45,1,17,24,200\nSchool,53,1,12,1,18,36,300\n"
)
done = harbor("region", "import", "sites.csv", "out.toml", "--band", "eu868", must=False)
latitude = done.returncode == 0 and round(
    float(re.search(r"(?m)^latitude = (\S+)", open("out.toml").read())[1]), 4
)
finish(
    latitude == 53.0125 or done.returncode,
    "the hall is at 53.0125, or the row is refused",
    f"exit {done.returncode}, {latitude} and warnings {done.stderr.strip()!r}",
)
