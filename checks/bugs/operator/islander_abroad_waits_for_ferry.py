"""Ana's home is Isle, which a daily ferry link joins to Bay's Quay. Its next call is in 12 hours. She has fled to Depot in Hill, which
Wi-Fi joins to Quay, and her app is open there. Ben at Quay sends her an emergency, a text and a photo.
Right: she has them within seconds, as Quay reads her note, which waits at the same window. (CONTROL: Depot is Bay's own.)"""

import os
import time

from apps import app, resident, send
from counties import Reach, Wifi, run, start, treaty
from listings import texts
from nodes import node_status
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, until

ferry = (
    link("quay", "isle") + f"every_s = 86400\nfor_s = 1800\noffset_s = {(int(time.time()) + 43200) % 86400}\n"
)
if CONTROL:
    region(
        gateway("quay", 0), gateway("isle", 1), gateway("depot", 2), ferry, link("quay", "depot"), name="bay"
    )
else:
    (
        region(gateway("quay", 0), gateway("isle", 1), ferry, name="bay"),
        region(gateway("depot", 2), name="hill"),
    )
    treaty("bay", "hill", "--link", "quay", "depot", "--carrier", "wifi")
ana, ben = resident("ana", "isle", "bay"), resident("ben", "quay", "bay")
app("ana", "add", ben), app("ben", "add", ana)
boat = Reach(BASE + 3)
(
    start("quay", 0, "bay", [(BASE + 3, boat.port)]),
    start("isle", 1, "bay"),
    start("depot", 2, "bay" if CONTROL else "hill"),
)
phone, _ = Wifi("ana", 1), Wifi("ben", 0)
run("ana"), run("ben")
assert send("ben", "ana", "Hello", "delivered", 60)
boat.lead_to(None), phone.join(None), time.sleep(10), phone.join(2), time.sleep(20)
assert send("ben", "ana", "The dam has gone", "saved", 20, "--emergency") and send(
    "ben", "ana", "Come to us", "saved"
)
open("photo", "wb").write(os.urandom(200_000))
app("ben", "send", "--to", "ana", "--file", "photo")
finish(
    until(lambda: time.sleep(2) or len(texts("ana", "ben")) == 4, 120),
    "Ana has all within 2 minutes",
    f"she has {texts('ana', 'ben')}; Quay says {[it['cause'] for it in node_status(0)['problems']]}",
)
