"""The only gateway in a resident's reach gets a new key, as plans.md says, while her app is closed. She must still get the new plan and her mail there."""

import shutil

from apps import app, lines, page, resident, send
from nodes import start_node
from regions import gateway, region
from rig import CONTROL, finish, harbor, stop, until

region(gateway("isle", 0))
ana, ben = resident("ana", "isle"), resident("ben", "isle")
shutil.copytree("cove/nodes", "sites/nodes")
isle = start_node("isle", 0, within_s=10, of="sites")
assert send("ben", ana, "Hello", "saved") and until(lambda: lines("ana", "list"), 10)
assert send("ben", ana, "The ferry leaves at six", "saved")
harbor("region", "keys", "cove.toml", "cove", *([] if CONTROL else ["--renew", "isle"]))
harbor("region", "sign", "cove.toml", "cove")
app("ben", "--region", "cove/region.plan", "publish", must=False)
stop(isle)
shutil.copytree("cove/nodes", "sites/nodes", dirs_exist_ok=True)
start_node("isle", 0, within_s=10, of="sites")
page("ana", 0)
ok = until(lambda: len(lines("ana", "list", ben)) == 2, 90)
status = lines("ana", "status")[0]
finish(
    ok,
    "the saved text is shown within 90 s",
    f"shown: {bool(ok)}, gateway: {status['gateway']}, turned_away: {status['turned_away']}",
)
