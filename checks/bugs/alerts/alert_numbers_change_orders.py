"""Across a cut, two alerters give each of six threads to orders for different shores, in the same second. The link returns. A third alerter lists the
alerts, and cancels the north's orders by the numbers that she was given. Right: the south's stay. The numbers move at her app's next start, and with each
cancellation, so she cancels the south's. (CONTROL: her app stays open, and she lists again before each.)"""

import time
from concurrent.futures import ThreadPoolExecutor

from apart import cables, keep_apart
from apps import app, lines, resident, take_plan
from desks import attach
from nodes import start_first
from office import cap, headlines, placed_info
from regions import sign
from rig import CONTROL, finish, harbor, until
from shores import BOTH, NORTH, SOUTH, two_alerters

FLOODS = range(6)


def north_numbers():
    listed = lines("chief", "alert", "list")
    return [it["thread"] for it in listed if (it["state"], it["nodes"]) == ("current", ["north"])]


two_alerters()
harbor("region", "alerter", "cove.toml", "Chief", resident("chief", "north"))
sign(), take_plan("desk", "night", "chief")
set_link = cables("north", "south")
resident("nia", "north"), resident("sam", "south")
keep_apart(north=["desk", "nia", "chief"], south=["night", "sam"])
start_first("north", "south")
for i in FLOODS:
    cap(f"flood{i}", -30, "Alert", [], placed_info(f"Flood {i}", *BOTH))
assert until(lambda: len(lines("night", "alert", "list")) == len(FLOODS), 30)
set_link(False), time.sleep(3)
for i in FLOODS:
    for who, shore in ("desk", NORTH), ("night", SOUTH):
        # This only writes the file.
        cap(
            f"{who}{i}",
            -20,
            "Update",
            [(f"flood{i}", -30)],
            placed_info(f"{shore[0]} {i}", *shore),
            who="nia",
        )
        open(f"{who}.xml", "w").write(open("alert.xml").read())
    time.sleep(1.1 - time.time() % 1)
    list(ThreadPoolExecutor().map(lambda who: app(who, "alert", "cap", f"{who}.xml"), ["desk", "night"]))
set_link(True)
assert until(lambda: len(lines("nia", "alert", "list")) == 2 * len(FLOODS), 60)
if CONTROL:
    attach("chief", 0), time.sleep(2)
numbers = north_numbers()
for i in FLOODS:
    app("chief", "alert", "cancel", north_numbers()[0] if CONTROL else numbers[i], must=False)
time.sleep(3)
north, south = sorted(headlines("nia")), sorted(headlines("sam"))
finish(
    not north and south == [f"South {i}" for i in FLOODS],
    "only the south's six orders are in force",
    f"the north has {north}, and the south {south}",
)
