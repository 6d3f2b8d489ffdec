"""Ana's device is full, and another program keeps trying to write, so it gets some of what her app borrows from its reserve as mail comes.
That program ends, with about 1.5 MB of the reserve left. She sends an emergency, and Ben gets it. Her app must not then say that no gateway
is in reach and that messages wait on the device. Needs unshare and ip. (CONTROL: no other program writes.)"""

import isolated  # noqa: F401
from apps import lines, send
from full_device import ANA, fill_and_drain_reserve, reserve, start_on_device
from rig import finish

start_on_device()
fill_and_drain_reserve(3 << 19)
is_confirmed = send(ANA, "ben", "The roof is off", "delivered", 30, "--emergency")
is_shown = any(line["text"] == "The roof is off" for line in lines("ben", "list", "ana"))
status = lines(ANA, "status")[0]
finish(
    is_shown and (is_confirmed or status["gateway"]),
    "the emergency is shown, and it is confirmed or the app is at least still connected",
    f"shown={is_shown}, confirmed={is_confirmed}; {reserve()} B of the reserve are left; the app says {status['network']['text']!r}",
)
