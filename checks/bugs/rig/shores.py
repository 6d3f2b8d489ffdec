"""Two shores with an alerter each, `desk` in the north and `night` in the south."""

import time

from apps import resident, take_plan
from calls_rig import cables, keep_apart, start
from office import box, cap, placed_info, two_shores
from regions import sign
from rig import harbor

BOTH, NORTH, SOUTH = ("Both shores", box(43.9, 44.4)), ("North", box(44.2, 44.4)), ("South", box(43.9, 44.1))
SENT = {"one": -30, "two": -25, "three": -20, "four": -15, "five": -10}


def two_alerters():
    two_shores()
    harbor("region", "alerter", "cove.toml", "South desk", resident("night", "south"))
    sign(), take_plan("desk", "night")


def start_apart():
    """Starts them with Nia in the north and Sam in the south, who reach only their own gateways. Returns a function that cuts or mends the link."""
    two_alerters()
    set_link = cables("north", "south")
    resident("nia", "north"), resident("sam", "south")
    keep_apart(north=["desk", "nia"], south=["night", "sam"])
    start("north", "south")
    return set_link


def issue(who, name, kind, references, *blocks):
    """Issues the file of this name in `SENT`. Each block is its words and its place."""
    infos = [placed_info(words, *place) for words, place in blocks]
    done = cap(name, SENT[name], kind, [(it, SENT[it]) for it in references], *infos, who=who)
    assert done.returncode == 0, done.stderr
    time.sleep(4)
