"""A list has two tables, pasted from two sources: schools with semicolons, and below them refuges with commas. The schools are dropped in silence, as a title.
Right: all five sites are read, or the import says which lines it passed over. (Control: both have commas.)"""

from rig import CONTROL, finish, harbor

schools = (
    "Name; Lat; Lon\nHigh School; 53.900; -4.300\nInfant School; 53.910; -4.290\nCollege; 53.920; -4.280\n"
)
refuges = "Name, Lat, Lon\nBeacon Hill, 53.930, -4.310\nViaduct Steps, 53.915, -4.320\n"
open("sites.csv", "w").write((schools.replace(";", ",") if CONTROL else schools) + "\n" + refuges)
done = harbor("region", "import", "sites.csv", "draft.toml", "--band", "eu868", must=False)
count = open("draft.toml").read().count("[[node]]") if done.returncode == 0 else 0
finish(
    count == 5 or any(word in done.stderr for word in ["School", "line 2", "lines 1", "above the header"]),
    "5 sites, or word of the lines that were passed over",
    f"exit code {done.returncode}, {count} sites, and {done.stdout + done.stderr}",
)
