"""Bay's border node Quay is stolen, and Hill's operator revokes that guest. Bay gives Quay a new key, which Hill takes up with `treaty`. Later Hill ends the treaty, signs, and renews it.
Right: the renewed treaty trusts Quay's new key, which nobody has revoked, and mail crosses. (CONTROL: Hill had left the revoking to Bay.)"""

from apps import resident, send
from counties import Wifi, operator, run, start, treat, treaty
from regions import gateway, region
from rig import CONTROL, finish, harbor

region(gateway("quay", 0), name="bay"), region(gateway("depot", 1), name="hill")
treaty("bay", "hill", "--link", "quay", "depot"), treat("hill", "bay")
if not CONTROL:
    harbor("region", "revoke", "hill.toml", "quay (bay)"), operator("hill", "sign")
operator("bay", "keys", "--renew", "quay"), operator("bay", "sign"), treat("hill", "bay")
said = [
    operator("hill", "end-treaty", "bay").stderr,
    operator("hill", "sign").stderr,
    treat("hill", "bay", "--renew").stderr,
]
treat("bay", "hill")
_, hal = resident("ana", "quay", "bay"), resident("hal", "depot", "hill")
start("quay", 0, "bay"), start("depot", 1, "hill")
Wifi("ana", 0), Wifi("hal", 1), run("ana"), run("hal")
finish(
    send("ana", hal, "Hello", "delivered", 30),
    "mail crosses under the renewed treaty",
    f"the three commands said {said}",
)
