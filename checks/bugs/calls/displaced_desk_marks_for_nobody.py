"""A dispatcher tries her backup on a spare laptop, and turns that off again. Her usual laptop has stepped back, and she takes a call on it.
Right: the caller hears that it is taken. (CONTROL: the spare never connects.)"""

import os
import time

from desks import attach, stages
from rig import app, finish, gateway, harbor, lines, node, region, resident, until

PASSPHRASE = "four words at least\n"

region(gateway("hall", 0))
harbor("region", "desk", "cove.toml", "Maria", resident("maria", "hall"))
time.sleep(1.1)
harbor("region", "sign", "cove.toml", "cove")
app("maria", "--region", "cove/region.plan", "card")
node("hall"), resident("ana", "hall"), attach("ana", 0), attach("maria", 1)
app("ana", "call", "--until", "saved", "--timeout-s", 60, "The water is in the house")
[call] = until(lambda: lines("maria", "calls"), 60)
app("maria", "backup", "backup", input=PASSPHRASE)
if not os.environ.get("CONTROL"):
    app("spare", "restore", "backup", input=PASSPHRASE)
    spare = attach("spare", 2)
    assert until(lambda: lines("maria", "status")[0]["network"]["pace"] == "displaced", 60)
    spare.terminate(), spare.wait()
app("maria", "mark", "taken", call["id"])
is_taken = until(lambda: [stage for stage, _ in stages("ana")] == ["taken"], 60)
finish(is_taken, "the caller hears that it is taken", f"she has {stages('ana')}")
