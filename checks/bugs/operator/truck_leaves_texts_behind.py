"""A truck with a node shuttles between the town and a valley that is cut off. Its links have no timetable. A text has been waiting in the valley.
Right: it is in the town after one round trip. (CONTROL: the links have a daily timetable, which the truck misses by six hours.)"""

import time

from apart import keep_apart
from apps import friends, lines, send
from desks import attach
from nodes import start_first
from proxies import Cable, move_port
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, until

timetable = f"every_s = 86400\nfor_s = 1800\noffset_s = {(int(time.time()) - 21600) % 86400}\n" * CONTROL
links = [link("truck", place) + timetable for place in ("town", "valley")]
region(gateway("town", 0), gateway("valley", 1), gateway("truck", 2, kind="relay", apps=None), *links)
friends("town", "valley"), keep_apart(town=["ana"], valley=["ben"])
town, valley = [Cable(BASE + 12 + i, BASE + 3 * i) for i in range(2)]
town.is_up = valley.is_up = False
move_port("truck", BASE, BASE + 12), move_port("truck", BASE + 3, BASE + 13)
start_first("town", "valley", "truck"), attach("ana", 0), attach("ben", 1)
assert send("ben", "ana", "We need diesel", "saved")
for stop in town, valley:
    stop.is_up = True
    time.sleep(35)
    stop.is_up = False
    time.sleep(15)
town.is_up = True
finish(
    until(lambda: "diesel" in str(lines("ana", "list", "ben")), 35),
    "the truck brings the text",
    "it has not come",
)
