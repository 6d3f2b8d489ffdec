"""Two alerters know of a flood warning, and their link is cut. The north's opens the office's Update, "Be ready", and then updates that alert by hand to "Leave now".
The south's opens that same Update a little later. The link comes back. Right: a file is issued once, so "Leave now" holds. (CONTROL: the link stays up.)"""

import time

from apps import app, lines
from desks import attach
from listings import alerts
from office import box, cap, headlines, placed_info
from rig import CONTROL, finish, until
from shores import start_apart

set_link = start_apart()
attach("desk", 0), attach("night", 1), attach("nia", 2)
WARNING = placed_info("Flood warning", "Both shores", box(43.9, 44.4))
assert cap("one", -30, "Alert", [], WARNING).returncode == 0
thread = until(lambda: lines("night", "alert", "list"), 60)[0]["thread"]
if not CONTROL:
    set_link(False), time.sleep(3)
UPDATE = "two", -20, "Update", [("one", -30)], placed_info("Be ready", "Both shores", box(43.9, 44.4))
assert cap(*UPDATE).returncode == 0
app("desk", "alert", "send", "Leave now", "--update", thread)
time.sleep(6)
assert cap(*UPDATE, who="night").returncode == 0 and headlines("nia") == ["Leave now"]
if not CONTROL:
    set_link(True)
until(lambda: headlines("nia") == headlines("sam"), 60), time.sleep(10)
finish(headlines("nia") == ["Leave now"], "the order holds", f"Nia has {alerts('nia')}")
