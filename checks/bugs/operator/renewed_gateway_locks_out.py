"""The only gateway in a resident's reach gets a new key, as plans.md says, while her app is closed. She must still get the new plan and her mail there."""

import os
import shutil

from rig import app, finish, gateway, harbor, lines, node, node_status, page, region, resident, send, until

CONTROL = os.environ.get("CONTROL") == "1"
region(gateway("isle", 0))
ana, ben = resident("ana", "isle"), resident("ben", "isle")
shutil.copytree("cove/nodes", "sites/nodes")
isle = node("isle", "sites")
assert until(lambda: node_status(0), 10)
assert send("ben", ana, "Hello", "saved") and until(lambda: lines("ana", "list"), 10)
assert send("ben", ana, "The ferry leaves at six", "saved")
harbor("region", "keys", "cove.toml", "cove", *([] if CONTROL else ["--renew", "isle"]))
harbor("region", "sign", "cove.toml", "cove")
app("ben", "--region", "cove/region.plan", "publish", must=False)
isle.terminate(), isle.wait()
shutil.copytree("cove/nodes", "sites/nodes", dirs_exist_ok=True)
node("isle", "sites")
assert until(lambda: node_status(0), 10)
page("ana", 0)
ok = until(lambda: len(lines("ana", "list", ben)) == 2, 90)
status = lines("ana", "status")[0]
finish(
    ok,
    "the saved text is shown within 90 s",
    f"shown: {bool(ok)}, gateway: {status['gateway']}, turned_away: {status['turned_away']}",
)
