"""Hall, School and Farm stand in a line, and Farm's data folder can't be opened. Ben lives at Farm, and his app is open at School. Ana at Hall sends him an
emergency, which is delivered at once. A minute later no node should say that an emergency can't leave. In the control Farm's folder is sound."""

import time

from apart import open_at, report, site, start_all
from apps import app, resident
from regions import link, region
from rig import CONTROL, finish, until

NAMES = ["hall", "school", "farm"]
region(*[site(name, i) for i, name in enumerate(NAMES)], link("hall", "school"), link("school", "farm"))
if not CONTROL:
    open("cove/nodes/farm/data", "w").close()
start_all(*NAMES)
ana, ben = resident("ana", "hall"), resident("ben", "farm")
open_at(0, "ana"), open_at(1, "ben")
time.sleep(3)
app("ana", "send", "--to", ben, "--emergency", "--until", "delivered", "The roof is off")
time.sleep(60)


def alarms():
    return [
        f"{NAMES[i]}: {it['cause']}"
        for i in range(3)
        for it in report(i)["problems"]
        if it["part"] == "emergency"
    ]


finish(until(lambda: not alarms(), 120), "no node lists a delivered emergency as stuck", alarms())
