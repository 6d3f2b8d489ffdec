"""Bay is dark. It lists Bea, who is off, and Bob, who works from a shelter in Hill, which has a treaty and no desk. Ana of Bay calls at that shelter.
Right: Bob gets the call. It waits for Bea alone. (CONTROL: it is Bea who is there.)"""

import time

from counties import Wifi
from desks import stages
from evacuation import HILL, WORDS, call_on_the_road, found_counties
from listings import calls
from rig import CONTROL, finish, until

found_counties("bea", "bob")
who = "bea" if CONTROL else "bob"
Wifi(who, HILL), call_on_the_road(who)
finish(
    until(lambda: time.sleep(2) or WORDS in calls(who), 80),
    "the dispatcher at the caller's gateway has the call",
    f"{who} has {calls(who)}, and Ana sees {stages('ana')}",
)
