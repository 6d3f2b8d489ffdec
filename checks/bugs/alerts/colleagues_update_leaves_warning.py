"""One alerter issues "Evacuate now" from a CAP file. Another opens its Update, "Do not leave", and later the Cancel of both.
Right: each takes effect. (CONTROL: the first alerter opens all three.)"""

from apps import resident, take_plan
from office import cap, county, headlines, start_gateway, undrawn_info
from regions import gateway, sign
from rig import CONTROL, finish, harbor

SECOND = "desk" if CONTROL else "dev"
county("quay", gateway("quay", 0))
harbor("region", "alerter", "cove.toml", "Dev", resident("dev", "quay"))
sign()
take_plan("dev")
start_gateway("quay")
cap("first", -30, "Alert", [], undrawn_info("Evacuate now", 180))
assert headlines("nia") == ["Evacuate now"]
update = cap("second", -20, "Update", [("first", -30)], undrawn_info("Do not leave", 180), who=SECOND)
seen = [headlines("nia")]
cancel = cap("third", -10, "Cancel", [("first", -30), ("second", -20)], who=SECOND)
seen.append(headlines("nia"))
finish(
    seen == [["Do not leave"], []] and update.returncode == cancel.returncode == 0,
    "only the update is in force, and then nothing",
    f"Nia has {seen}; the commands said {update.stderr, cancel.stderr}",
)
