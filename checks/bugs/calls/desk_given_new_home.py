"""The hall that is a desk's home is flooded and revoked, and `sign` warns that the desk's home is revoked. The operator corrects the desk's `home` in the region
file to the town, where the dispatcher now sits. `sign` must refuse that, or else a call must be shown. In the control the file keeps the revoked home."""

import time

from apps import app, lines, page, resident
from nodes import node_status, start_node
from regions import gateway, link, region
from rig import CONTROL, finish, harbor, until

region(gateway("town", 0), gateway("hall", 1), link("hall", "town"))
harbor("region", "desk", "cove.toml", "Maria", resident("maria", "hall"))
harbor("region", "sign", "cove.toml", "cove")
harbor("region", "revoke", "cove.toml", "hall")
if not CONTROL:
    text = open("cove.toml").read()
    assert 'home = "hall"' in text
    open("cove.toml", "w").write(text.replace('home = "hall"', 'home = "town"'))
signed = harbor("region", "sign", "cove.toml", "cove", must=False)
if signed.returncode != 0:
    finish("Maria" in signed.stderr, "sign names the desk", signed.stderr)
start_node("town", 0, within_s=30)
resident("ana", "town"), page("maria", 0), page("ana", 1)
assert until(lambda: time.sleep(1) or lines("maria", "status")[0]["gateway"] == "town", 60)
app("ana", "call", "--until", "saved", "The water is in the house")
calls = until(lambda: time.sleep(1) or lines("maria", "calls"), 75)
finish(
    calls,
    "the attached dispatcher is shown the call",
    f"{len(calls)} calls are shown; sign said {signed.stderr!r}; the node lists {node_status(0)['problems']}",
)
