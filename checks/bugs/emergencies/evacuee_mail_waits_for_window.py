"""Ana's island has a daily link, and its gateway is gone. Ben sends her an emergency a few seconds before she comes ashore and attaches
at his own gateway. She should get it at once, as she does if she attaches first (the control), and not in a day or two."""

import time

from apps import lines, page, resident, send
from nodes import node_status, start_node
from regions import gateway, link, region
from rig import CONTROL, finish, until

daily = f"every_s = 86400\nfor_s = 600\noffset_s = {(int(time.time()) + 20 * 3600) % 86400}\n"
region(gateway("quay", 0), gateway("isle", 1), link("quay", "isle").replace('"wifi"', '"satellite"') + daily)
ana, ben = resident("ana", "isle"), resident("ben", "quay")
start_node("quay", 0, within_s=10)
page("ben", 1)


def arrive():
    return page("ana", 0) and until(lambda: node_status(0)["node"]["attached_apps"] == 2, 30)


assert not CONTROL or arrive()
assert send("ben", ana, "Dad is hurt, come to the clinic", "saved", 20, "--emergency")
assert CONTROL or arrive()
assert send("ben", ana, "Did you get that?", "saved")


def texts():
    return [m["text"] or m["state"] for m in lines("ana", "list", ben)]


is_shown = until(lambda: "Dad is hurt, come to the clinic" in texts() or time.sleep(2), 360)
finish(
    is_shown,
    "the emergency is shown within 360 s",
    f"Ana has {texts()}; their gateway lists {node_status(0)['stuck_emergency']}",
)
