"""The county issues a CAP warning from its spare laptop, and turns that off. The usual laptop, which has stepped back, opens the Update while its gateway is off, and
again once it is back. Right: only the update is in force. (CONTROL: the gateway stays on.)"""

import os

from desks import attach
from office import at, cap, county, in_force, start_gateway, undrawn_info
from rig import app, finish, gateway, lines, stop, until

PASSPHRASE = "four words at least\n"

county("quay", gateway("quay", 0))
quay = start_gateway("quay")
attach("desk", 1)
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
stop(spare)
UPDATE = "second", -1, "Update", [("first", -10)], undrawn_info("You may return", 100)
if not os.environ.get("CONTROL"):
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
