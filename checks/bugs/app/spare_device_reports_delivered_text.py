"""Ana's text is saved after her backup. She tries the backup on a spare laptop, closes that, and goes on with her phone, where the text is delivered.
Days later she opens the laptop. Right: it reports no expiry, as its gateway's roster lists no such text any more. (CONTROL: it is restored only then.) Needs libfaketime."""

import time

from apps import PASSPHRASE, app, lines, page, send
from clocks import later_clocks
from rig import CONTROL, finish, spawn, stop, until
from villages import know, one_gateway

env = later_clocks(0)
quay, cards = one_gateway("ana", "ben")
stop(quay), spawn("quay", "node", "cove/nodes/quay/node.toml", env=env)
know("ana", cards, "ben"), know("ben", cards, "ana")
ana = page("ana", 0)
assert send("ana", "ben", "Hello", "saved") and send("ben", "ana", "Hello")
app("ana", "backup", "ana.backup", input=PASSPHRASE)
assert send("ana", "ben", "The road is open", "saved")
time.sleep(2), stop(ana)
if not CONTROL:
    app("spare", "restore", "ana.backup", input=PASSPHRASE)
    spare = page("spare", 2, env=env)
    time.sleep(5), stop(spare)
ana, ben = page("ana", 3), None
assert send("ana", "ben", "Are you there?", "saved")
ben = page("ben", 1)
assert until(
    lambda: all(
        it["state"] == "delivered"
        for it in lines("ana", "list", "ben")
        if it["text"] in ("The road is open", "Are you there?")
    ),
    30,
)
time.sleep(3), stop(ana, ben), later_clocks(73), time.sleep(4)
CONTROL and app("spare", "restore", "ana.backup", input=PASSPHRASE)
page("spare", 4, env=env)
assert send("spare", "ben", "On the laptop now", "saved")
time.sleep(10)
states = [it["state"] for it in lines("spare", "list", "ben")]
finish("forgotten" not in states, "no report of the delivered text", states)
