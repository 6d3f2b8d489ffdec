"""A gateway with no links has its data on a card of its own, and saves a text. The card dies. The operator fits a new one, and renews the node's key, as
the old card has left her hands. Right: the second folder brings the text back. (CONTROL: she keeps the key.)"""

import os
import shutil
import time

from apps import lines, page, resident, send
from folders import ETC, move_data_from_key
from nodes import node_status, start_node
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor, kill, until

region(gateway("quay", 0))
data = move_data_from_key()
ana, ben = resident("ana", "quay"), resident("ben", "quay")
quay = start_node("quay", 0, 60)
assert send("ana", ben, "The road is open", "saved")
time.sleep(3), kill(quay), shutil.rmtree(data), os.mkdir(data)
harbor("region", "keys", "cove.toml", "cove", *([] if CONTROL else ["--renew", "quay"]))
sign(), start_node("quay", 0, 60), page("ben", 1)
finish(
    until(lambda: lines("ben", "list", ana), 45),
    "the saved text is shown",
    f"Ben has {lines('ben', 'list', ana)}; the node's problems are {node_status(0)['problems']}, and its second folder has {os.listdir(ETC + '/node.second')}",
)
