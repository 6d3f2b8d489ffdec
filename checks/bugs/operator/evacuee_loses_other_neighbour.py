"""Bay has treaties with its two neighbours, Hill and Moor, which have none with each other. Ana of Bay writes with her son Cai in Moor.
She flees to Hill, and every node and link is up. His text finds her there, by way of Bay. She answers, and sends him an emergency.
Right: he gets both, as she writes there as at home, or her commands say that no treaty carries them. (CONTROL: Hill and Moor have a treaty.)"""

import time

from apps import app, lines, resident, send
from commands import status
from counties import Wifi, run, start, treat, treaty
from listings import texts
from regions import gateway, region
from rig import CONTROL, finish, until

(
    region(gateway("quay", 0), name="bay"),
    region(gateway("depot", 1), name="hill"),
    region(gateway("mill", 2), name="moor"),
)
(
    treaty("bay", "hill", "--link", "quay", "depot"),
    treaty("bay", "moor", "--link", "quay", "mill"),
    treat("hill", "bay"),
)
if CONTROL:
    treaty("hill", "moor")
ana, cai = resident("ana", "quay", "bay"), resident("cai", "mill", "moor")
app("ana", "add", cai), app("cai", "add", ana)
start("quay", 0, "bay"), start("depot", 1, "hill"), start("mill", 2, "moor")
wifi, _ = Wifi("ana", 0), Wifi("cai", 2)
run("ana"), run("cai")
assert send("ana", "cai", "We are leaving", "delivered", 60)
wifi.join(1)
assert until(lambda: status("ana")["host"], 60)
assert send("cai", "ana", "Where are you?", "saved") and until(lambda: texts("ana", "cai"), 60)
sent = [
    app("ana", "send", "--to", "cai", *words, must=False)
    for words in (["At Depot"], ["--emergency", "Fetch us"])
]
is_told = all("treaty" in it.stderr + it.stdout for it in sent)
finish(
    is_told or until(lambda: time.sleep(2) or len(texts("cai", "ana")) == 3, 180),
    "Cai gets her answer and her emergency, or she is told that no treaty carries them",
    f"he has {texts('cai', 'ana')}; her lines are {[it['state'] for it in lines('ana', 'list', 'cai')]}, "
    f"and her status says that mail reaches {status('ana')['counties']}",
)
