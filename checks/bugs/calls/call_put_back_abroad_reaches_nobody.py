"""Ana and Bea, a dispatcher of Bay, are at a shelter in Hill, and the border is up. Ana calls. Bea takes the call, puts it back and ends her shift. Bob starts his in Bay.
Right: he has the call as new. It never comes to him. (CONTROL: Bea is in Bay.)"""

import time

from apps import app
from counties import run
from desks import queue, stages
from evacuation import HILL, WORDS, call_bea
from rig import finish, stop, until

bea, hers = call_bea(HILL)
for call in hers:
    app("bea", "mark", "taken", call["id"]), time.sleep(4)
    app("bea", "mark", "new", call["id"]), time.sleep(2)
stop(bea), run("bob")
finish(
    until(lambda: time.sleep(2) or queue("bob") == [(WORDS, "shown")], 80),
    "Bob has the call that was put back",
    f"he has {queue('bob')}, and Ana sees {stages('ana')}",
)
