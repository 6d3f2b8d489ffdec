"""A stick with an emergency is imported at a node whose disk takes no writes. The import must end and name the store, and `export` must then still
rescue that node's mail."""

import os
import resource
import signal

from apps import resident, send
from nodes import node_status, start_node
from regions import gateway
from rig import CONTROL, finish, harbor, kill, spawn, until

open("cove.toml", "w").write('name = "cove"\n' + gateway("town", 0) + gateway("isle", 1))
harbor("region", "keys", "cove.toml", "cove")
harbor("region", "sign", "cove.toml", "cove", "--allow-unreachable")
ana, ben = resident("ana", "isle"), resident("ben", "town")
isle = start_node("isle", 1, within_s=10)
assert send("ana", ben, "Trapped upstairs", "saved", 10, "--emergency")
os.mkdir("stick"), os.mkdir("back")
harbor("export", "cove/nodes/isle/node.toml", "stick", "--to", "town", "--all")
kill(isle)
signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
town = spawn("town", "node", "cove/nodes/town/node.toml", restore_signals=False)
assert until(lambda: node_status(0), 10)
assert send("ben", ana, "Is everybody safe?", "saved")
resource.prlimit(town.pid, resource.RLIMIT_FSIZE, (1, -1))  # From now on each of its writes to a file fails.
assert not send("ben", ana, "Hello?", "saved", 3) and node_status(0)["node"]["store"]["failing"]
imported = None if CONTROL else harbor("import", "cove/nodes/town/node.toml", "stick", must=False)
exported = harbor("export", "cove/nodes/town/node.toml", "back", "--to", "isle", "--all", must=False)
is_rescued = exported.returncode == 0 and any(it.endswith(".bundles") for it in os.listdir("back"))
finish(
    is_rescued,
    "the export takes the node's saved mail",
    f"import: {imported and imported.stderr} export exits {exported.returncode}: {exported.stdout}{exported.stderr} the stick has {os.listdir('back')}",
)
