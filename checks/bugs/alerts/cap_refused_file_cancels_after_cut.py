"""A tsunami warning draws only its epicentre, and is issued with --everywhere in the north. Across a cut the south's alerter opens its update, and is
refused. With ZONES=1 the warning names two zones, and she opens a cancellation for the south's alone. The link returns.
Right: the north stays warned. Her app cancels the warning for everyone. (CONTROL: she opens the file once the warning has reached her.)"""

import os
import time

from apps import app
from desks import attach
from listings import alerts
from office import cap, headlines, placed_info
from rig import CONTROL, finish, until
from shores import start_apart

ZONES = os.environ.get("ZONES")


def coast(*codes: str) -> tuple[str, str]:
    named = "".join(f"<geocode><valueName>UGC</valueName><value>{it}</value></geocode>" for it in codes)
    return "; ".join(codes), ("" if ZONES else "<circle>40.0,-60.0 0.0</circle>") + named


set_link = start_apart()
attach("night", 0)
set_link(CONTROL)
cap("one", -30, "Alert", [], placed_info("Tsunami warning", *coast("MEZ029", "MEZ030")))
app("desk", "alert", "cap", "alert.xml", "--everywhere")
assert until(lambda: headlines("nia"), 20) and (not CONTROL or until(lambda: alerts("night"), 20))
kind, area = ("Cancel", coast("MEZ030")) if ZONES else ("Update", coast("MEZ029", "MEZ030"))
done = cap("two", -20, kind, [("one", -30)], placed_info("The warning continues", *area), who="night")
set_link(True)
assert until(lambda: alerts("night"), 60)
time.sleep(8)
finish(
    headlines("nia"),
    "the north stays warned",
    f"Nia has {alerts('nia')}; the file was opened with {done.returncode} and {done.stderr!r}",
)
