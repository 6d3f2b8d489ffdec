"""A county's export has a name, a latitude and a longitude, and beside them its map grid's coordinates or a part of the street address.
In the control, those columns are called Easting, Northing and Suite."""

from rig import CONTROL, finish, harbor

refused = []
for n, (more, cells) in enumerate(
    [
        ("Easting,Northing" if CONTROL else "X COORDINATE,Y COORDINATE", "1170000.5,1890000.5"),
        ("Suite" if CONTROL else "SUBADDRESS", "Rear"),
    ]
):
    open("sites.csv", "w").write(
        f"NAME,{more},LATITUDE,LONGITUDE\nHall,{cells},44.30,-68.00\nSchool,{cells},44.31,-68.01\n"
    )
    done = harbor("region", "import", "sites.csv", f"{n}.toml", "--band", "us915", must=False)
    done.returncode and refused.append(done.stderr.strip())
finish(not refused, "both are imported, with a warning of the unused columns", refused or "they are")
