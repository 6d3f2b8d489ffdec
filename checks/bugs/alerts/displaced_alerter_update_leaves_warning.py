"""The county issues a CAP warning from its spare laptop, and turns that off. The usual laptop, which has stepped back, later opens the Update with its gateway in reach.
Right: the Update replaces the warning, or the command names the other device. (CONTROL: `use-here` comes first.)"""

import os

from desks import attach
from office import at, cap, county, in_force, start_gateway, undrawn_info
from rig import app, finish, gateway, lines, until

PASSPHRASE = "four words at least\n"

county("quay", gateway("quay", 0))
start_gateway("quay"), attach("desk", 1)
app("desk", "backup", "backup", input=PASSPHRASE)
app("spare", "restore", "backup", input=PASSPHRASE)
spare = attach("spare", 2)
assert until(lambda: lines("desk", "status")[0]["network"]["pace"] == "displaced", 30)
open("first.xml", "w").write(
    '<alert xmlns="urn:oasis:names:tc:emergency:cap:1.2"><identifier>first</identifier><sender>office@example.org</sender>'
    f"<sent>{at(-10)}</sent><status>Actual</status><msgType>Alert</msgType><scope>Public</scope>"
    f"{undrawn_info('Leave now', 180)}</alert>"
)
app("spare", "alert", "cap", "first.xml")
assert until(lambda: in_force("nia"), 30)
spare.terminate(), spare.wait()
if os.environ.get("CONTROL"):
    app("desk", "use-here")
done = cap("second", -1, "Update", [("first", -10)], undrawn_info("Stay inside", 180))
is_replaced = until(lambda: in_force("nia") == ["Stay inside\n\nShore"], 20)
finish(
    is_replaced or done.returncode != 0 and "another device" in done.stderr,
    "only the Update is in force",
    f"Nia has {in_force('nia')}; the command gave {done.returncode, done.stderr}",
)
