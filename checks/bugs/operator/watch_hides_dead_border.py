"""Bay's Quay and Hill's Depot share a radio channel. Ana sends Hal a text, and Depot then dies, with no more mail for it.
Right: Bay's watch says when Hill was last heard, and that time grows. (CONTROL: the border is a link, which is shown as down.)"""

import re
import time

from apps import resident, send
from counties import HIDDEN, Wifi, operator, run, start, treat
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish, harbor, kill, until

AIR = f"127.0.0.1:{BASE + 18}"


def border():
    said = harbor("watch", "bay", f"127.0.0.1:{BASE + 1 + HIDDEN}", "--once", must=False).stdout
    return next((line for line in said.splitlines() if line.startswith("border with")), said)


Air(BASE + 18)
radio = modem(tcp=AIR).replace('dialect = "kiss-ackmode"\n', "")
nodes = gateway("quay", 0) + radio, gateway("isle", 1, kind="radio") + radio
region(*nodes, channel("quay", "isle") + 'modem = "kiss-ackmode"\n', name="bay")
region(gateway("depot", 2), name="hill")
treat("bay", "hill", *(["--link", "quay", "depot"] if CONTROL else ["--share", "bay", "depot"]))
treat("hill", "bay")
text = open("hill.toml").read()
open("hill.toml", "w").write(re.sub(r'(device|tcp) = ".*"', f'tcp = "{AIR}"', text))
operator("hill", "sign"), treat("bay", "hill")
_, hal = resident("ana", "quay", "bay"), resident("hal", "depot", "hill")
start("quay", 0, "bay"), start("isle", 1, "bay")
depot = start("depot", 2, "hill")
Wifi("ana", 0), Wifi("hal", 2), run("ana"), run("hal")
assert send("ana", hal, "Hello", "delivered", 90)
kill(depot)
finish(
    until(lambda: time.sleep(5) or re.search(r"down|last heard .*min ago", border()), 300),
    "the watch says that Hill has not been heard for minutes",
    border(),
)
