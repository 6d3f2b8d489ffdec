"""The county issues a CAP warning from its spare laptop, and turns that off. The usual laptop, which has stepped back, opens the Update while its gateway is off, and
again once it is back. Right: only the update is in force. (CONTROL: the gateway stays on.)"""

from apps import lines
from desks import attach
from displaced import warn_from_the_spare
from office import cap, county, in_force, start_gateway, undrawn_info
from regions import gateway
from rig import CONTROL, finish, stop, until

county("quay", gateway("quay", 0))
quay = start_gateway("quay")
attach("desk", 1)
warn_from_the_spare()
UPDATE = "second", -1, "Update", [("first", -10)], undrawn_info("You may return", 100)
if not CONTROL:
    stop(quay)
    cap(*UPDATE)
    start_gateway("quay")
    until(lambda: lines("desk", "status")[0]["gateway"], 20)
done = cap(*UPDATE)
has = in_force("nia")
finish(
    len(has) == 1 and "return" in has[0],
    "only the update is in force",
    f"Nia has {has}; the command gave {done.returncode, done.stderr}",
)
