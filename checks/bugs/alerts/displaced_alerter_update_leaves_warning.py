"""The county issues a CAP warning from its spare laptop, and turns that off. The usual laptop, which has stepped back, later opens the Update with its gateway in reach.
Right: the Update replaces the warning, or the command names the other device. (CONTROL: `use-here` comes first.)"""

from apps import app
from desks import attach
from displaced import warn_from_the_spare
from office import cap, county, in_force, start_gateway, undrawn_info
from regions import gateway
from rig import CONTROL, finish, until

county("quay", gateway("quay", 0))
start_gateway("quay"), attach("desk", 1)
warn_from_the_spare()
if CONTROL:
    app("desk", "use-here")
done = cap("second", -1, "Update", [("first", -10)], undrawn_info("Stay inside", 180))
is_replaced = until(lambda: in_force("nia") == ["Stay inside\n\nShore"], 20)
finish(
    is_replaced or done.returncode != 0 and "another device" in done.stderr,
    "only the Update is in force",
    f"Nia has {in_force('nia')}; the command gave {done.returncode, done.stderr}",
)
