"""Bay is dark. Bea, its only dispatcher, works from a shelter in Hill, which has a treaty and no desk. Ana of Bay calls on the road, and comes to that shelter.
Right: a person gets the call, as under 0.5.0. Bea's app now declines it in silence, and it reaches nobody. (CONTROL: Bay's gateway is up, and Bea is there.)"""

import time

from counties import Wifi, start
from desks import stages
from evacuation import BAY, HILL, WORDS, call_on_the_road, found_counties
from listings import calls
from nodes import node_counts
from rig import CONTROL, finish, until

found_counties("bea")
if CONTROL:
    start("quay", BAY, "bay")
Wifi("bea", BAY if CONTROL else HILL), call_on_the_road("bea")
has_it = until(lambda: time.sleep(2) or WORDS in calls("bea"), 90)
finish(
    has_it,
    "the only dispatcher, who is at the caller's gateway, has the call",
    f"she has {calls('bea')}; Ana sees {stages('ana')}; the gateway counts {node_counts(1)['counts']}",
)
