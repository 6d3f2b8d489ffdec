"""Messages live 14 days. A weekly ferry link joins Town to Isle, and its next call is in four days. Ana sends Ben there a photo of 20 kB.
Right: it is saved, as the link carries it well within its lifetime. (CONTROL: the next call is in two days.)"""

import json
import os
import time

from apps import app, friends
from islands import islands, start
from regions import gateway, link
from rig import CONTROL, finish

WEEK, call = 7 * 86400, int(time.time()) + (2 if CONTROL else 4) * 86400
ferry = link("town", "isle") + f"every_s = {WEEK}\nfor_s = 3600\noffset_s = {call % WEEK}\n"
islands(gateway("town", 0), gateway("isle", 1), ferry, top="lifetime_days = 14\n")
friends("town", "isle"), start(["town"])
open("photo", "wb").write(os.urandom(20_000))
said = app("ana", "send", "--to", "ben", "--file", "photo", must=False)
finish(
    said.returncode == 0,
    "the photo is saved",
    f"`send` exited with {said.returncode}: {json.loads(said.stdout)['refusal']}",
)
