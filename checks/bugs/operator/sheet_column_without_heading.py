"""A heading is merged over two or three columns, as for degrees, minutes and seconds, or a number and its W. Saved as CSV or read from the
workbook, the further columns have empty headings. The import must read them, refuse the file, or warn that it passes them over.
In the control, those columns have headings of their own."""

import tomllib

from rig import CONTROL, finish, harbor

SHEETS = [
    (
        "Name,Latitude,{},Longitude,{},People\nHall,53.9061,N,4.3136,W,300\nSchool,53.92,N,4.35,W,200\n",
        -4.3136,
    ),
    (
        "Name,Latitude,{},{},Longitude,{},{},People\nHall,53,54,22,8,18,49,300\nSchool,53,55,0,8,20,0,200\n",
        8.3136,
    ),
]
wrong = []
for text, longitude in SHEETS:
    open("sites.csv", "w").write(text.format(*(f"Part {i}" if CONTROL else "" for i in range(4))))
    done = harbor("region", "import", "sites.csv", "--band", "eu868", "--wifi-km", 0, must=False)
    if done.returncode == 0 and "column" not in done.stderr:
        hall = tomllib.loads(done.stdout)["node"][0]
        if abs(hall["latitude"] - 53.9061) > 1e-3 or abs(hall["longitude"] - longitude) > 1e-3:
            wrong.append(
                f"53.9061, {longitude} is read as {hall['latitude']}, {hall['longitude']}, with the warnings {done.stderr!r}"
            )
finish(not wrong, "the right place, a refusal, or a warning of the columns", wrong)
