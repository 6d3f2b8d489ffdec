"""Ana's text for Ben, whose phone is off, is saved at the quay and reaches his home, the hall. She restores her backup at the hall, and closes the app. The hall is
then lost, and Ben comes to the quay. Right: he gets the text, which the quay had saved. (CONTROL: she comes to the hall with her old device.)"""

import time

from apps import app, lines, page, resident, send
from desks import attach
from nodes import node, node_status
from proxies import AccessPoint
from regions import gateway, link, region
from rig import CONTROL, finish, kill, stop, until

PASSPHRASE = "four words at least\n"
region(gateway("quay", 0), gateway("hall", 1), link("quay", "hall"))
ana, ben = resident("ana", "quay"), resident("ben", "hall")
wifi = AccessPoint("quay", 0)
node("quay")
assert send("ana", ben, "The road is open", "saved", 30)
hall = node("hall")
assert until(lambda: node_status(0)["node"]["reachable_nodes"] == 2, 30)
time.sleep(5)
app("ana", "backup", "backup", input=PASSPHRASE)
wifi.is_up = False
app("laptop", "restore", "backup", input=PASSPHRASE)
device = attach("ana" if CONTROL else "laptop", 0)
time.sleep(10)
stop(device), kill(hall)
wifi.is_up = True
page("ben", 2)
finish(
    until(lambda: any(line["text"] == "The road is open" for line in lines("ben", "list", ana)), 120),
    "Ben gets the text",
    f"he has {[it['text'] for it in lines('ben', 'list', ana)]}; the quay holds {node_status(0)['node']['store']['bundles']} bundles",
)
