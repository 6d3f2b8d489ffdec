"""Ana backs up, calls, and reads Maria's reply. She restores the backup, and Maria's colleague Dev then replies too. A line holds the place of Maria's reply,
which nobody will send again, as it was delivered. Right: no line says that it is still on its way. (CONTROL: she doesn't restore.)"""

import os
import shutil
import time

from desks import attach
from rig import app, finish, gateway, harbor, lines, node, region, resident, send, until

PASSPHRASE = "four words at least\n"


def thread() -> list[tuple[str, str | None]]:
    return [(line["state"], line["text"]) for line in lines("ana", "list", "Emergency call")]


region(gateway("hall", 0))
for name in ("maria", "dev"):
    harbor("region", "desk", "cove.toml", name, resident(name, "hall"))
time.sleep(1.1)
harbor("region", "sign", "cove.toml", "cove")
for name in ("maria", "dev"):
    app(name, "--region", "cove/region.plan", "card")
resident("ana", "hall")
node("hall")
attach("maria", 0), attach("dev", 1)
ana = attach("ana", 2)
app("ana", "call", "The water is in the house")
app("ana", "backup", "backup", input=PASSPHRASE)
assert send("maria", lines("maria", "calls")[0]["contact"], "Go upstairs")
time.sleep(3)
if not os.environ.get("CONTROL"):
    ana.terminate(), ana.wait()
    shutil.rmtree("ana")
    app("ana", "restore", "backup", input=PASSPHRASE)
    attach("ana", 3)
assert send("dev", lines("dev", "calls")[0]["contact"], "A boat is coming")
finish(
    until(lambda: all(state != "pending" for state, _ in thread()), 90),
    "no line awaits a reply that will not come",
    f"Ana has {thread()}",
)
