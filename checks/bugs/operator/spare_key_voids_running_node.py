"""The operator runs `keys --renew isle` ahead of next week's visit, and doesn't sign. She then makes a spare key, and publishes that plan.
Right, by plans.md: it signs the latest plan again, and no node needs anything else. Or it names the key that it voids, as `sign` does.
(CONTROL: no renewal waits.)"""

import shutil
import time

from apps import publish, resident
from nodes import node_status, start_node
from regions import gateway, link, region
from rig import CONTROL, finish, harbor, until

region(gateway("quay", 0), gateway("isle", 1), link("isle", "quay"))
shutil.copytree("cove/nodes", "pi/nodes"), resident("ola", "quay")
start_node("quay", 0, 60, "pi"), start_node("isle", 1, 60, "pi")
old = node_status(0)["plan_serial"]
harbor("region", "keys", "cove.toml", "cove", *([] if CONTROL else ["--renew", "isle"]))
done = harbor("region", "spare-key", "cove", "spare.key")
said = done.stdout + done.stderr
assert publish("ola").returncode == 0 and until(lambda: node_status(0)["plan_serial"] > old, 60)
time.sleep(10)
is_up = until(lambda: node_status(0)["node"]["links"][0]["up"], 15)
finish(
    is_up or "isle" in said,
    "the isle stays in the network, or the command names it",
    f"its link is up: {is_up}; its problems are {[it['cause'] for it in node_status(1)['problems']]}; the command said {said}",
)
