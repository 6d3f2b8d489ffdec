"""A flood warning covers both shores, and their link is cut. The north's alerter opens the update for the north. The south's opens the update for the south,
and then a second one for the south. The link comes back, with both apps running. Right: each shore keeps its own order. The north is told that its order
is cancelled. (CONTROL: the link stays up.)"""

import time

from apps import resident, take_plan
from calls_rig import alerts, cables, keep_apart, start
from desks import attach
from office import box, cap, headlines, placed_info, two_shores
from regions import sign
from rig import CONTROL, finish, harbor, until

two_shores()
harbor("region", "alerter", "cove.toml", "South desk", resident("night", "south"))
sign(), take_plan("desk", "night")
set_link = cables("north", "south")
resident("nia", "north"), resident("sam", "south")
keep_apart(north=["desk", "nia"], south=["night", "sam"])
start("north", "south")
attach("desk", 0)
attach("night", 1), attach("nia", 2)
BOTH, NORTH, SOUTH = ("Both shores", box(43.9, 44.4)), ("North", box(44.2, 44.4)), ("South", box(43.9, 44.1))
SENT = {"one": -30, "two": -25, "three": -20, "four": -15, "five": -10}


def issue(who, name, kind, references, *blocks):
    infos = [placed_info(words, *place) for words, place in blocks]
    done = cap(name, SENT[name], kind, [(it, SENT[it]) for it in references], *infos, who=who)
    assert done.returncode == 0, done.stderr
    time.sleep(4)


issue("desk", "one", "Alert", [], ("Flood warning", BOTH))
assert until(lambda: alerts("night"), 30)
if not CONTROL:
    set_link(False), time.sleep(3)
issue("desk", "two", "Update", ["one"], ("Leave the north now", NORTH))
issue("night", "three", "Update", ["one"], ("Stay indoors", SOUTH))
issue("night", "four", "Update", ["one", "three"], ("Go upstairs", SOUTH))
assert until(lambda: [headlines("nia"), headlines("sam")] == [["Leave the north now"], ["Go upstairs"]], 20)
set_link(True)
until(lambda: time.sleep(1) or not headlines("nia"), 30), time.sleep(20)
seen = alerts("nia")
again = cap("two", SENT["two"], "Update", [("one", SENT["one"])], placed_info("Leave the north now", *NORTH))
time.sleep(4)
finish(
    headlines("nia") == ["Leave the north now"] and "cancelled" not in str(seen),
    "the north's order stays in force",
    f"Nia has {seen}; opening its file again exits with {again.returncode} and {again.stderr!r}, and leaves her {headlines('nia')}",
)
