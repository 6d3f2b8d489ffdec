"""The operator's key is lost with no spare, and plans.md's last remedy is followed: new keys, the same order of nodes, and every node's files anew.
Nodes must start, and a resident who is given the new plan, and says that she trusts it, must get her saved mail."""

import shutil
import time

from apps import app, lines, resident, send
from nodes import node, node_status
from regions import gateway, region
from rig import CONTROL, finish, harbor, kill, stop, until

results = []
for name, was_replaced in ("cove", False), ("bight", True):
    region(gateway("town", 0), name=name)
    if was_replaced:
        harbor("region", "replace-key", name)
    ana, ben = name + "-ana", name + "-ben"
    resident(ana, "town", name)
    card = resident(ben, "town", name)
    shutil.copytree(f"{name}/nodes", f"{name}-sites/nodes")
    town = node("town", name + "-sites")
    assert until(lambda: node_status(0), 10) and send(ana, card, "The ferry leaves at six", "saved")
    stop(town)
    if not CONTROL:
        shutil.rmtree(name)
    time.sleep(2)
    harbor("region", "keys", name + ".toml", name), harbor("region", "sign", name + ".toml", name)
    shutil.copytree(f"{name}/nodes", f"{name}-sites/nodes", dirs_exist_ok=True)
    town = node("town", name + "-sites")
    is_running = bool(until(lambda: node_status(0), 10))
    plan = "--region", f"{name}/region.plan"
    assert CONTROL or app(ben, *plan, "card", must=False).returncode == 1, "it trusts a new key unasked"
    taken = app(ben, *plan, *([] if CONTROL else ["--trust-new-operator"]), "card", must=False)
    is_shown = bool(until(lambda: lines(ben, "list"), 15))
    said = taken.stderr if is_running else open("town.log").read().splitlines()[-1]
    results.append(
        (
            is_running and is_shown,
            f"key replaced before: {was_replaced}, node runs: {is_running}, mail shown: {is_shown}, {said};",
        )
    )
    kill(town)
finish(
    all(ok for ok, _ in results),
    "the node runs and the mail is shown",
    " ".join(words for _, words in results),
)
