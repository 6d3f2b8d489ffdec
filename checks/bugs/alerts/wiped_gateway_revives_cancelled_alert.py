"""One alerter issues "Evacuate now" and "Boil water". Another cancels the first, updates the second, and goes home. The gateway loses its disk, and the first
alerter's app attaches again. Right: residents have only the update. (CONTROL: the first alerter does all of it.)"""

import shutil

from apps import app, lines, resident, take_plan
from office import county, in_force, start_gateway
from regions import gateway, sign
from rig import CONTROL, finish, harbor, stop, until

SECOND = "desk" if CONTROL else "dev"
county("quay", gateway("quay", 0))
harbor("region", "alerter", "cove.toml", "Dev", resident("dev", "quay"))
sign()
take_plan("dev")
quay = start_gateway("quay")
leave, boil = (str(lines("desk", "alert", "send", it)[0]["thread"]) for it in ("Evacuate now", "Boil water"))
app(SECOND, "alert", "cancel", leave)
app(SECOND, "alert", "send", "Drink no tap water", "--update", boil)
lines("desk", "alert", "list")
stop(quay)
shutil.rmtree("cove/nodes/quay/data")
start_gateway("quay")
texts = until(lambda: lines("desk", "alert", "list") and in_force("nia"), 30)
finish(texts == ["Drink no tap water"], "only the update is in force", f"Nia has {texts}")
