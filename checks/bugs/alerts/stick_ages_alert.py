"""A stick carries an alert to an island that is cut off. On the way, the alert's age in the file is changed, which needs no key.
The stick is imported, and later the island's link returns. In the control, the file is left as it was.
Needs unshare and ip."""

import glob
import os

import isolated  # noqa: F401
from apps import app, lines, page, resident
from nodes import node, node_status, start_node
from regions import gateway, link, region
from rig import CONTROL, finish, harbor, kill, until

region(gateway("town", 0), gateway("isle", 1), link("isle", "town"))
harbor("region", "alerter", "cove.toml", "County", resident("county", "town"))
harbor("region", "sign", "cove.toml", "cove")
app("county", "--region", "cove/region.plan", "card"), resident("ana", "isle")
town = start_node("town", 0, within_s=10)
app("county", "alert", "send", "Leave the island now")
os.mkdir("stick")
harbor("export", "cove/nodes/town/node.toml", "stick", "--to", "isle")
kill(town)


def skip_field(data, at):
    """Returns the number at this place, and the place after it."""
    end = next(i for i in range(at, len(data)) if data[i] < 128) + 1
    return sum((byte & 127) << 7 * n for n, byte in enumerate(data[at:end])), end


(path,) = glob.glob("stick/*.bulletins")
data = open(path, "rb").read()
length, at = skip_field(
    data, skip_field(data, 8 + 1 + 6)[1]
)  # past the mark, the count, and the plan's id and age
age_at = at + length + 6
if not CONTROL:
    open(path, "wb").write(data[:age_at] + b"\xff\xff\x7f" + data[skip_field(data, age_at)[1] :])

start_node("isle", 1, within_s=10)
code = harbor("import", "cove/nodes/isle/node.toml", "stick", must=False).returncode
node("town"), page("ana", 0), page("county", 1)
assert until(lambda: node_status(1)["node"]["links"][0]["up"], 20)
shown = until(lambda: lines("ana", "alert", "list"), 60)
finish(
    shown,
    "once the link is back, the island's resident sees the alert",
    f"they see {len(shown)} after 60 s; the import exited with {code}",
)
