"""A warning's outline takes in all three gateways. Its update has two blocks, each at a point: leave the north, and go home in the south.
Right: each shore has its own words. Everybody gets both in one text. (CONTROL: the circles have a radius of 1 km.)"""

from apart import keep_apart
from apps import resident
from nodes import start_first
from office import appoint_alerter, in_force
from regions import gateway, link, region
from rig import CONTROL, finish
from shores import BOTH, issue

sites = {"north": 44.3, "south": 44.0, "ridge": 44.15}
gateways = [gateway(it, i, x_km=None, latitude=sites[it], longitude=-68.0) for i, it in enumerate(sites)]
region(*gateways, link("north", "south"), link("north", "ridge"))
appoint_alerter("north"), resident("nia", "north")
keep_apart(north=["desk", "nia"], south=[], ridge=[])
start_first(*sites)
issue("desk", "one", "Alert", [], ("Flood warning", BOTH))
north, south = ((it, f"<circle>{sites[it]},-68.0 {int(CONTROL)}</circle>") for it in ("north", "south"))
issue("desk", "two", "Update", ["one"], ("You may go home", south), ("Leave now", north))
said = in_force("nia")
finish(said == ["Leave now\n\nnorth"], "the north is only told to leave", f"Nia has {said}")
