"""After its treaty with Bay, Hill adds a gateway at its College, which is stolen, and revokes it. Only then does Bay take Hill's plan again, and Ana's app
has Bay's new one. Her laptop joins College's Wi-Fi. Right: her text to Ben is not "saved" there. (CONTROL: Bay also takes the plan between.)"""

import shutil

from apps import resident, send, take_plan
from commands import status
from counties import Wifi, operator, run, start, treat, treaty
from regions import gateway, link, region
from rig import CONTROL, finish, harbor

region(gateway("quay", 0), name="bay"), region(gateway("depot", 2), name="hill")
treaty("bay", "hill", "--link", "quay", "depot")
with open("hill.toml", "a") as file:
    file.write(gateway("college", 3) + link("depot", "college"))
operator("hill", "keys"), operator("hill", "sign")
if CONTROL:
    treat("bay", "hill")
shutil.copytree("hill/nodes/college", "stolen/nodes/college")
harbor("region", "revoke", "hill.toml", "college"), operator("hill", "sign")
_, ben = resident("ana", "quay", "bay"), resident("ben", "quay", "bay")
treat("bay", "hill"), take_plan("ana", of="bay")
start("college", 3, "stolen"), Wifi("ana", 3), run("ana")
is_saved = send("ana", ben, "We are safe", "saved", 20)
at = status("ana")["gateway"]
finish(not is_saved and not at, "her app refuses that gateway", f"saved: {is_saved}; her gateway: {at}")
