"""Every clock is right. A file says "Stay indoors" until an hour ago, and "Leave now" from then on. The alerter opens it while the gateway is off, which is back at once.
Right: the command asks for the time, and once it has that, residents are told only to leave. (CONTROL: the gateway is up as the file is opened.)"""

from apps import lines
from office import at, cap, county, in_force, placed_info, start_gateway
from regions import gateway
from rig import CONTROL, finish, until

county("quay", gateway("quay", 0))
if CONTROL:
    start_gateway("quay")
later = placed_info("Leave now", "Shore", "", 180, f"<effective>{at(-60)}</effective>")
FILE = "first", -120, "Alert", [], placed_info("Stay indoors", "Shore", "", -60), later
done = cap(*FILE)
if not CONTROL:
    assert done.returncode == 1 and "--now" in done.stderr, done
    done = cap(*FILE, now=at(0))
    start_gateway("quay")
lines("desk", "alert", "list")
texts = until(lambda: in_force("nia"), 20)
finish(
    texts == ["Leave now\n\nShore"], "only the words in force", f"{texts}; the command said {done.stderr!r}"
)
