"""Eva of Bay shelters at Hill's Depot. The border is cut, and she goes home to Quay. Hal at College, which is Bay's refuge, sends her a text and an
emergency, which go to Depot. Depot restarts, and the border comes back. Her app is open one idle link away.
Right: she has both within 75 s. (CONTROL: Depot doesn't restart.)"""

import time

from apps import resident, send
from counties import Reach, Wifi, run, start, treaty
from listings import texts
from nodes import node_status, start_node
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, stop, until

region(gateway("quay", 0), name="bay")
region(gateway("depot", 2), gateway("college", 3), link("college", "depot"), name="hill")
treaty("bay", "hill", "--link", "quay", "depot", "--refuge", "college")
hal, eva = resident("hal", "college", "hill"), resident("eva", "quay", "bay")
border = Reach(BASE + 6)
start("quay", 0, "bay", [(BASE + 6, border.port)]), start("college", 3, "hill")
depot = start("depot", 2, "hill")
Wifi("hal", 3), run("hal")
hers = Wifi("eva", 2)
run("eva")
assert send("hal", eva, "Hello", "delivered", 60)
time.sleep(3), border.lead_to(None), time.sleep(3), hers.join(0), time.sleep(3)
assert send("hal", eva, "Come back", "saved")
assert send("hal", eva, "The dam has gone", "saved", 20, "--emergency")
time.sleep(3)
if not CONTROL:
    stop(depot), start_node("depot", 2, 60, "hill")
time.sleep(20), border.lead_to(BASE + 6)
finish(
    until(lambda: time.sleep(1) or len(texts("eva", hal)) == 3, 75),
    "Eva has both within 75 s",
    f"she has {texts('eva', hal)}; the problems are {[node_status(i)['problems'] for i in (0, 2, 3)]}",
)
