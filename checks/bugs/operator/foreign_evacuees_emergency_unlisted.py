"""Eva from Hill shelters on Bay's isle, whose only link is then cut. Hal in Hill sends her an emergency.
Right: some node lists it as stuck within 90 s. (CONTROL: Eva is a resident of Bay, with the quay as her home.)"""

import time

from apps import resident, send
from counties import Reach, Wifi, run, start, treaty
from islands import problems
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, harbor, until

region(gateway("quay", 0), gateway("isle", 1), link("isle", "quay"), name="bay")
region(gateway("depot", 2), name="hill")
treaty("bay", "hill", "--link", "quay", "depot")
resident("hal", "depot", "hill")
eva = resident("eva", *(("quay", "bay") if CONTROL else ("depot", "hill")))
cable = Reach(BASE)
start("quay", 0, "bay"), start("isle", 1, "bay", [(BASE, cable.port)]), start("depot", 2, "hill")
Wifi("hal", 2), Wifi("eva", 1), run("eva"), run("hal")
assert send("hal", eva, "Hello", "delivered", 60)
cable.lead_to(None), time.sleep(10)
assert send("hal", eva, "Mum is hurt", "saved", 20, "--emergency")


def stuck():
    return [it for i in (0, 2) for it in problems(i) if it.startswith("emergency")]


def waiting(i):
    said = harbor("status", f"127.0.0.1:{BASE + 3 * i + 2}").stdout.splitlines()
    return [it for it in said if "Waiting" in it or "mailboxes" in it or "Problems" in it]


finish(
    until(lambda: time.sleep(1) or stuck(), 90),
    "a node lists the emergency",
    f"the quay says {waiting(0)}, and the depot {waiting(2)}",
)
