"""Bay's Quay, Cape and Pier are in a line, joined by Wi-Fi. Quay and Cape each have a border link to Hill. The Wi-Fi between Quay and Cape
fails. Hal in Hill then sends an emergency and a text to Ana at Pier, which Hill still reaches through Cape, as her own text to him shows.
Right: both arrive. (CONTROL: only Cape has a border link.)"""

import time

from apps import app, resident, send
from counties import Reach, Wifi, run, start, treaty
from listings import texts
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, until

region(
    gateway("quay", 0),
    gateway("cape", 1),
    gateway("pier", 2),
    link("quay", "cape"),
    link("cape", "pier"),
    name="bay",
)
region(gateway("depot", 3), name="hill")
treaty("bay", "hill", *([] if CONTROL else ["--link", "quay", "depot"]), "--link", "cape", "depot")
ana, hal = resident("ana", "pier", "bay"), resident("hal", "depot", "hill")
app("ana", "add", hal), app("hal", "add", ana)
between = Reach(BASE + 3)
(
    start("quay", 0, "bay", [(BASE + 3, between.port)]),
    start("cape", 1, "bay"),
    start("pier", 2, "bay"),
    start("depot", 3, "hill"),
)
Wifi("ana", 2), Wifi("hal", 3), run("ana"), run("hal")
assert send("hal", "ana", "Hello", "delivered", 60)
between.lead_to(None)
time.sleep(45)
assert send("ana", "hal", "We are fine", "saved") and until(lambda: texts("hal", "ana"), 60)
assert send("hal", "ana", "The dam has gone", "saved", 20, "--emergency") and send(
    "hal", "ana", "Come to us", "saved"
)
finish(
    until(lambda: time.sleep(2) or len(texts("ana", "hal")) == 3, 420),
    "Ana has the emergency and the text within 7 minutes",
    f"she has {texts('ana', 'hal')}",
)
