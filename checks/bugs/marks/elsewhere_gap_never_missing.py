"""All copies of Ben's text are lost with their gateways, and his next comes. Ana is then backed up and restored. No device of hers ever has the
first, so its gap must be missing four days later. Needs libfaketime. (CONTROL: she never restores.)"""

import os
import shutil

from rig import (
    app,
    finish,
    gateway,
    lines,
    link,
    node,
    node_status,
    page,
    region,
    resident,
    send,
    spawn,
    until,
    wrong_clock,
)

PASSPHRASE = "a long passphrase\n"


def leave_at_quay(text):
    held = until(lambda: node_status(0), 20)["node"]["in_mailboxes"]
    assert send("ben", "ana", text, "saved", 60)
    assert until(lambda: node_status(0)["node"]["in_mailboxes"] > held, 60)


def gap():
    return [m["state"] for m in lines("ana", "list", "ben") if not m["text"] and m["state"] != "restored"]


def stop(*children):
    for child in children:
        child.kill(), child.wait()


# The pier is the quay's mirror, as only fiber reaches the hill.
gateways = gateway("quay", 0), gateway("hill", 1), gateway("pier", 2, x_km=0.1)
region(*gateways, link("quay", "pier"), link("quay", "hill").replace("wifi", "fiber"))
ana, ben = resident("ana", "quay"), resident("ben", "hill")
app("ana", "add", ben), app("ben", "add", ana)
# An app takes any gateway while its own is starting, and her mail would then wait at the hill.
quay, running = node("quay"), page("ana", 0)
assert until(lambda: (status := node_status(0)) and status["node"]["attached_apps"], 60)
pier, hill = node("pier"), node("hill")
assert until(lambda: node_status(1) and node_status(2), 60)
assert send("ben", "ana", "Hello", "delivered", 60)
stop(running)
leave_at_quay("Take the north road")
stop(quay, pier), shutil.rmtree("cove/nodes/quay/data")
quay = node("quay")
leave_at_quay("I am at the school")
stop(hill)
running = page("ana", 1)
assert until(lambda: gap() == ["pending"], 20), lines("ana", "list", "ben")
if not os.environ.get("CONTROL"):
    stop(running)
    app("ana", "backup", "backup", input=PASSPHRASE)
    os.rename("ana", "lost")
    app("ana", "restore", "backup", input=PASSPHRASE)
    running = page("ana", 2)
assert send("ana", "ben", "Good", "saved")
early = gap()
stop(quay, running)
env = wrong_clock("+4d")
spawn("quay", "node", "cove/nodes/quay/node.toml", env=env), page("ana", 3, env=env)
finish(
    until(lambda: gap() == ["missing"], 30),
    "a gap that turns missing",
    f"it is {early} at first, and {gap()} four days later",
)
