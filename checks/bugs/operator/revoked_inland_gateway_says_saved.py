"""Hill's College, which is not at the border with Bay, is stolen. Hill revokes it, Bay takes that plan, and Ana's app has Bay's new plan. College runs on
with its old files, and Ana's laptop joins its Wi-Fi. Right: her text to Ben is not "saved" there. (CONTROL: College is at the border too.)"""

import shutil

from apps import resident, send, take_plan
from commands import status
from counties import Wifi, operator, run, start, treat, treaty
from regions import gateway, link, region
from rig import CONTROL, finish, harbor

region(gateway("quay", 0), name="bay")
region(gateway("depot", 2), gateway("college", 3), link("depot", "college"), name="hill")
treaty("bay", "hill", "--link", "quay", "depot", *["--link", "quay", "college"] * CONTROL)
shutil.copytree("hill/nodes/college", "stolen/nodes/college")
harbor("region", "revoke", "hill.toml", "college"), operator("hill", "sign")
_, ben = resident("ana", "quay", "bay"), resident("ben", "quay", "bay")
treat("bay", "hill"), take_plan("ana", of="bay")
start("college", 3, "stolen"), Wifi("ana", 3), run("ana")
is_saved = send("ana", ben, "We are safe", "saved", 20)
at = status("ana")["gateway"]
finish(not is_saved and not at, "her app refuses that gateway", f"saved: {is_saved}; her gateway: {at}")
