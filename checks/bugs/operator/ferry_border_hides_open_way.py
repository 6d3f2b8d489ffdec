"""Bay, Hill and Vale each have a Wi-Fi border with the other two. Bay and Hill also have a daily ferry link, whose next call is in 12 hours.
The Wi-Fi between Bay and Hill fails. Ana in Bay sends an emergency and a text to Hal in Hill.
Right: both go round through Vale within seconds. (CONTROL: there is no ferry link.)"""

import time

from apps import app, resident, send
from counties import Reach, Wifi, operator, run, start, treat, treaty
from listings import texts
from nodes import node_status
from regions import gateway, region
from rig import BASE, CONTROL, finish, until

(
    region(gateway("quay", 0), name="bay"),
    region(gateway("depot", 1), name="hill"),
    region(gateway("mill", 2), name="vale"),
)
treat("bay", "hill", "--link", "quay", "depot", "--carrier", "wifi")
if not CONTROL:
    open("bay.toml", "a").write(
        '\n[[link]]\nname = "ferry"\na = "depot (hill)"\nb = "quay"\ncarrier = "wifi"\nrate_bps = 10_000_000\n'
        f"every_s = 86400\nfor_s = 1800\noffset_s = {(int(time.time()) + 43200) % 86400}\n"
    )
    operator("bay", "sign")
treat("hill", "bay")
(
    treaty("bay", "vale", "--link", "quay", "mill", "--carrier", "wifi"),
    treaty("hill", "vale", "--link", "depot", "mill", "--carrier", "wifi"),
)
treat("bay", "hill", "vale/region.plan"), treat("hill", "bay")
ana, hal = resident("ana", "quay", "bay"), resident("hal", "depot", "hill")
app("ana", "add", hal), app("hal", "add", ana)
wifi, ferry = Reach(BASE + 3), Reach()
(
    start("quay", 0, "bay", [(BASE + 3, wifi.port)]),
    start("depot", 1, "hill", [(BASE, ferry.port)]),
    start("mill", 2, "vale"),
)
Wifi("ana", 0), Wifi("hal", 1), run("ana"), run("hal")
assert send("ana", "hal", "Hello", "delivered", 60)
wifi.lead_to(None)
time.sleep(40)
assert send("ana", "hal", "The dam has gone", "saved", 20, "--emergency") and send(
    "ana", "hal", "Come to us", "saved"
)
finish(
    until(lambda: time.sleep(2) or len(texts("hal", "ana")) == 3, 150),
    "Hal has the emergency and the text within 150 s",
    f"he has {texts('hal', 'ana')}; Quay says {[it['cause'] for it in node_status(0)['problems']]}",
)
