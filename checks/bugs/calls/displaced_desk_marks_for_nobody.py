"""A dispatcher tries her backup on a spare laptop, and turns that off again. Her usual laptop has stepped back, and she takes a call on it.
Right: the caller hears that it is taken. (CONTROL: the spare never connects.)"""

from apps import app, lines, resident, take_plan
from desks import attach, stages
from nodes import node
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor, stop, until

PASSPHRASE = "four words at least\n"

region(gateway("hall", 0))
harbor("region", "desk", "cove.toml", "Maria", resident("maria", "hall"))
sign()
take_plan("maria")
node("hall"), resident("ana", "hall"), attach("ana", 0), attach("maria", 1)
app("ana", "call", "--until", "saved", "--timeout-s", 60, "The water is in the house")
[call] = until(lambda: lines("maria", "calls"), 60)
app("maria", "backup", "backup", input=PASSPHRASE)
if not CONTROL:
    app("spare", "restore", "backup", input=PASSPHRASE)
    spare = attach("spare", 2)
    assert until(lambda: lines("maria", "status")[0]["network"]["pace"] == "displaced", 60)
    stop(spare)
app("maria", "mark", "taken", call["id"])
is_taken = until(lambda: [stage for stage, _ in stages("ana")] == ["taken"], 60)
finish(is_taken, "the caller hears that it is taken", f"she has {stages('ana')}")
