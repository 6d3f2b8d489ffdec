"""Ana's device is full, and another program keeps trying to write, so it gets some of what her app borrows from its reserve as mail comes.
That program ends, with about 1 MB of the reserve left. She sends an emergency, and Ben answers with one. Her app must not then say that no gateway
is in reach. Needs unshare and ip. (CONTROL: no other program writes.)"""

import time

import isolated  # noqa: F401
from apps import lines, send
from full_device import ANA, fill_and_drain_reserve, reserve, start_on_device
from rig import finish

start_on_device()
fill_and_drain_reserve(1 << 20)
is_confirmed = send(ANA, "ben", "The roof is off", "delivered", 30, "--emergency")
is_answered = send("ben", "ana", "We are coming", "delivered", 15, "--emergency")
looks = [time.sleep(0.5) or lines(ANA, "status")[0] for _ in range(30)]
attached = sum(bool(look["gateway"]) for look in looks)
finish(
    is_answered or attached > 20,
    "she gets the answer, or her app is at least still connected",
    f"hers confirmed={is_confirmed}, answer stored={is_answered}; {reserve()} B of the reserve are left; attached in {attached} of 30 looks; the app says {looks[-1]['network']['text']!r}",
)
