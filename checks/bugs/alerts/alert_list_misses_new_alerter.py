"""The operator lists an alerter, who issues a warning. Residents whose apps were closed run `harbor app alert list`, which prints nothing and exits 0.
Right: it prints the warning. (Control: their apps had that plan.)"""

from apps import app, resident, take_plan
from nodes import start_node
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor

region(gateway("hall", 0))
people = [f"resident{number}" for number in range(10)]
[resident(who, "hall") for who in people]
harbor("region", "alerter", "cove.toml", "County", resident("desk", "hall")), sign()
take_plan(*["desk"] + (people if CONTROL else []))
start_node("hall", 0, within_s=10)
app("desk", "alert", "send", "Leave the lower town now")
answers = [app(who, "alert", "list", must=False) for who in people]
missed = sum(done.returncode == 0 and not done.stdout.strip() for done in answers)
finish(not missed, "each of 10 residents is told of the warning", f"{missed} got an empty list and exit 0")
