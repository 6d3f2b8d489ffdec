"""Bay has Wi-Fi borders with Hill and Vale, and a daily ferry link to Hill, whose next call is in 12 hours. Its refuge is Vale's Mill. All of Bay is destroyed, and
Ana flees to Vale, which Wi-Fi joins to Hill. Hal at Depot sends her an emergency and a text.
Right: they find her, though her whole county is gone. (CONTROL: there is no ferry link.)"""

import time

from apps import app, resident, send
from counties import Reach, Wifi, operator, run, start, treat, treaty
from listings import texts
from nodes import node_status
from regions import gateway, region
from rig import BASE, CONTROL, finish, kill, until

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
    treaty("bay", "vale", "--link", "quay", "mill", "--carrier", "wifi", "--refuge", "mill"),
    treaty("hill", "vale", "--link", "depot", "mill", "--carrier", "wifi"),
)
treat("bay", "hill", "vale/region.plan"), treat("hill", "bay")
ana, hal = resident("ana", "quay", "bay"), resident("hal", "depot", "hill")
app("ana", "add", hal), app("hal", "add", ana)
quay = start("quay", 0, "bay")
start("depot", 1, "hill", [(BASE, Reach().port)]), start("mill", 2, "vale")
phone, _ = Wifi("ana", 0), Wifi("hal", 1)
run("ana"), run("hal")
assert send("hal", "ana", "Hello", "delivered", 60)
kill(quay), time.sleep(40), phone.join(2), time.sleep(20)
assert send("hal", "ana", "The dam has gone", "saved", 20, "--emergency") and send(
    "hal", "ana", "Come to us", "saved"
)
finish(
    until(lambda: time.sleep(2) or len(texts("ana", "hal")) == 3, 150),
    "Ana has the emergency and the text within 150 s",
    f"she has {texts('ana', 'hal')}; Depot says {[it['cause'] for it in node_status(1)['problems']]}",
)
