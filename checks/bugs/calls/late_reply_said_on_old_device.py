"""Ana has moved to a new device, with a backup from before she ever called. There she calls. Maria's reply is lost with a gateway, and Dev's arrives.
Right: a line says that a reply is on its way, and it turns missing at its expiry. (CONTROL: she has not restored.)"""

import shutil
import time

from apps import app, lines, resident
from desks import appoint_desks, attach
from nodes import node
from regions import gateway, link, region
from rig import CONTROL, finish, stop, until

PASSPHRASE = "four words at least\n"


def thread() -> list[tuple[str, str | None]]:
    return [(line["state"], line["text"]) for line in lines("ana", "list", "Emergency call")]


# The pier is the hall's mirror, as only fiber reaches the quay.
gateways = gateway("hall", 0), gateway("quay", 1), gateway("pier", 2, x_km=0.1)
region(*gateways, link("hall", "pier"), link("hall", "quay").replace("wifi", "fiber"))
appoint_desks({"maria": "hall", "dev": "hall"})
resident("ana", "hall")
if not CONTROL:
    app("ana", "backup", "backup", input=PASSPHRASE)
    shutil.rmtree("ana")
    app("ana", "restore", "backup", input=PASSPHRASE)
pier, hall, _ = node("pier"), node("hall"), node("quay")
maria, _ = attach("maria", 0), attach("dev", 1)
app("ana", "call", "The water is in the house")
caller = until(lambda: lines("maria", "calls") and lines("dev", "calls"), 30)[0]["contact"]
app("maria", "send", "--to", caller, "Go upstairs")
assert until(lambda: len(lines("dev", "list", caller)) == 2, 30)
time.sleep(2)
stop(maria)
pier.kill(), hall.kill(), pier.wait(), hall.wait()
attach("ana", 2)
app("dev", "send", "--to", caller, "A boat is coming")
assert until(lambda: ("received", "A boat is coming") in thread(), 60)
finish(
    any(state == "pending" for state, _ in thread()),
    "a line for the reply that is on its way",
    f"Ana has {thread()}",
)
