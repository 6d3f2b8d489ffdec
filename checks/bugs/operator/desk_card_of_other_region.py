"""The operator's guide makes the folder `desk` for the practice region, and later says to list the dispatchers' cards in the real one.
A card from the practice region is listed and signed without a word, and calls then go to a desk that can never attach.
In the control, the card is of the real region."""

from apps import app, page, resident
from nodes import node
from regions import gateway, region
from rig import CONTROL, finish, harbor

region(gateway("town", 0), name="trial")
region(gateway("town", 0))
card = resident("desk", "town", "cove" if CONTROL else "trial")
done = [harbor("region", what, "cove.toml", "Dispatch", card, must=False) for what in ("desk", "alerter")]
done += [
    harbor("region", "validate", "--strict", "cove.toml", must=False),
    harbor("region", "sign", "cove.toml", "cove", must=False),
]
if not CONTROL and (done[0].returncode or done[3].returncode):
    finish(True, "the card is refused", "it is")
node("town")
app("desk", "--region", "cove/region.plan", "card", must=False)
page("desk", 0), resident("ana", "town")
call = app("ana", "call", "--timeout-s", 40, "Trapped upstairs", must=False)
finish(
    call.returncode == 0,
    "the card is refused, or the call is shown",
    f"desk, alerter, validate --strict and sign exit with {[it.returncode for it in done]}; the call exits with {call.returncode}; "
    f"`add` says of the same card: {app('ana', 'add', card, must=False).stderr}",
)
