"""The county issues a CAP warning from its spare laptop, and turns that off. The usual laptop, which has stepped back, later opens the Cancel with its gateway in reach.
Right: the warning ends, or the command names the other device. (CONTROL: `use-here` comes first.)"""

from apps import app
from desks import attach
from displaced import warn_from_the_spare
from office import cap, county, in_force, start_gateway
from regions import gateway
from rig import CONTROL, finish, until

county("quay", gateway("quay", 0))
start_gateway("quay"), attach("desk", 1)
warn_from_the_spare()
if CONTROL:
    app("desk", "use-here")
done = cap("second", -1, "Cancel", [("first", -10)])
finish(
    until(lambda: not in_force("nia"), 20) or "another device" in done.stderr,
    "the warning ends",
    f"Nia has {in_force('nia')}; the command gave {done.returncode, done.stderr}",
)
