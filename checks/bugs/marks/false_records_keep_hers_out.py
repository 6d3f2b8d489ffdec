"""Someone posts 16 false records under Ana's number at her gateway, with keys that cost nothing. Then she posts her own.
Right: one record never hides another, so Ben finds hers too. (CONTROL: there is one false record.)"""

from apps import app, resident
from nodes import start_node
from regions import gateway, region
from rig import CONTROL, finish

NUMBER = "828 555 0134"

region(gateway("quay", 0))
start_node("quay", 0, 60), resident("ana", "quay"), resident("ben", "quay")
for i in range(1 if CONTROL else 16):
    resident(f"eve{i}", "quay"), app(f"eve{i}", "register", "post", NUMBER, "--name", "ana", "All is well")
posted = app(
    "ana", "register", "post", NUMBER, "--supplies", "We have no water", "--timeout-s", 25, must=False
)
found = app("ben", "register", "find", NUMBER).stdout
finish(
    "no water" in found,
    "Ben finds her record",
    f"he finds {found.count('All is well')} false ones, and her post exits with {posted.returncode}",
)
