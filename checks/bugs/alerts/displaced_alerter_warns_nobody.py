"""The county tries its backup on a spare laptop, and turns that off again. The usual laptop has stepped back, and a script later issues a warning from it.
Right: residents get it, as sending takes the identity back, or else the command says why they won't. (CONTROL: the spare never connects.)"""

from apps import app, lines, resident
from desks import attach
from nodes import node
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor, stop, until

PASSPHRASE = "four words at least\n"

region(gateway("hall", 0))
harbor("region", "alerter", "cove.toml", "county", resident("county", "hall"))
sign()
node("hall"), resident("ana", "hall"), attach("ana", 0)
usual = attach("county", 1)
assert until(lambda: lines("county", "status")[0]["me"]["is_alerter"], 20)
app("county", "backup", "backup", input=PASSPHRASE)
if not CONTROL:
    app("spare", "restore", "backup", input=PASSPHRASE)
    spare = attach("spare", 2)
    assert until(lambda: lines("county", "status")[0]["network"]["pace"] == "displaced", 30)
    stop(spare)
stop(usual)
sent = app("county", "alert", "send", "Leave the lower town now", must=False)
app("county", "status", must=False)
has_alert = until(lambda: lines("ana", "alert", "list"), 20)
finish(
    has_alert or "another device" in sent.stderr,
    "Ana has the alert, or the command names the other device",
    f"she has it: {bool(has_alert)}; the command exits with {sent.returncode}, and says {sent.stderr!r}",
)
