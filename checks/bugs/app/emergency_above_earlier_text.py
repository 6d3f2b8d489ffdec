"""Ana and Ben are contacts, and are in a group. While their gateway is off, Ana posts to the group, writes "We are fine here" to Ben, and later writes him
the emergency "Trapped on the roof". The gateway starts again. Ben must read the text above the emergency, as Ana does.
(CONTROL: she doesn't post to the group.)"""

import time

from apart import open_at, site, start
from apps import app, lines, resident
from listings import received
from regions import region
from rig import CONTROL, finish, kill, until

region(site("hall", 0))
hall = start("hall", 0)
ana, ben, cai = (resident(who, "hall") for who in ("ana", "ben", "cai"))
app("ana", "add", ben), app("ana", "add", cai), app("ben", "add", ana)
open_at(0, "ana"), open_at(0, "ben")
app("ana", "group", "make", "Street", "ben", "cai")
app("ana", "send", "--to", "ben", "--until", "delivered", "Hello")
kill(hall)
time.sleep(1)
written = ["Hello", "We are fine here", "Trapped on the roof"]
if not CONTROL:
    app("ana", "send", "--to", "Street", "--timeout-s", 1, "Is the power off for everyone?", must=False)
app("ana", "send", "--to", "ben", "--timeout-s", 1, written[1], must=False)
time.sleep(2)
app("ana", "send", "--to", "ben", "--timeout-s", 1, "--emergency", written[2], must=False)
start("hall", 0)
assert until(lambda: len(received("ben", "ana")) == 3, 60)
time.sleep(3)
hers, his = [it["text"] for it in lines("ana", "list", "ben")], [it["text"] for it in received("ben", "ana")]
finish(his == written, f"Ben reads {written}", f"Ben reads {his}; Ana reads {hers}")
