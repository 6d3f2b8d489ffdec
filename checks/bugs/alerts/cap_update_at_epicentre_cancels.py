"""A tsunami warning names its coast by zone codes, and draws only the epicentre, as a circle of radius 0. The alerter is refused, and issues it with
--everywhere. She opens its update, "continues", without the flag, is warned, and opens it again with the flag. Right: residents have the update.
They are told that the warning is cancelled, and the second try exits with 0 and changes nothing. (CONTROL: the files have no epicentre.)"""

from apps import app
from listings import alerts
from office import cap, headlines, placed_info, start_shores, two_shores
from rig import CONTROL, finish, until

EPICENTRE = "" if CONTROL else "<circle>40.0,-60.0 0.0</circle>"
COAST = (
    "The coast of Maine",
    EPICENTRE + "<geocode><valueName>UGC</valueName><value>MEZ029</value></geocode>",
)

two_shores()
start_shores(60)
cap("one", -30, "Alert", [], placed_info("Tsunami warning", *COAST))
app("desk", "alert", "cap", "alert.xml", "--everywhere")
assert until(lambda: headlines("sam") == ["Tsunami warning"], 20)
first = cap("two", -20, "Update", [("one", -30)], placed_info("The tsunami warning continues", *COAST))
between = until(lambda: [it for it in alerts("sam") if it[1] == "cancelled"], 5)
again = app("desk", "alert", "cap", "alert.xml", "--everywhere", must=False)
has_update = until(lambda: headlines("sam") == ["The tsunami warning continues"], 10)
finish(
    has_update and not between,
    "the update is in force, and nobody is told of a cancellation",
    f"Sam has {alerts('sam')}; the update exits with {first.returncode} and {first.stderr!r}, and with --everywhere with {again.returncode} and {again.stderr!r}",
)
