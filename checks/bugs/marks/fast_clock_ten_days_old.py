"""Ana's clock is set an hour fast while her app is closed, and her gateway restarts. She sends a photo and a text, which overtakes it.
Ben must see the text as just written, and the photo's place as pending. Needs libfaketime. (CONTROL: her clock stays right.)"""

import json
import os
import time

from apps import app, friends, lines, page, send
from clocks import wrong_clock
from nodes import node
from regions import gateway, region
from rig import CONTROL, finish, kill, spawn, until

region(gateway("quay", 0))
ana, ben = friends("quay", "quay")
quay = node("quay")
page("ben", 1)
assert send("ana", "ben", "Hello")
kill(quay)
env = wrong_clock("+0" if CONTROL else os.environ.get("STEP", "+1h"))
# Written with no gateway in reach, so that they set out together.
open("photo.jpg", "wb").write(os.urandom(6 << 20))
page("ana", 0, env=env)
app("ana", "send", "--to", "ben", "--until", "waiting", "--file", "photo.jpg")
assert send("ana", "ben", "The roof is off", "waiting", 5, "--emergency")
spawn("follow", "app", "--folder", "ben", "follow", "ana")
time.sleep(1)
node("quay")
assert until(lambda: sum(m["state"] == "received" for m in lines("ben", "list", "ana")) == 3, 40)
seen = [json.loads(line) for line in open("follow.log")]
gaps = [m["state"] for m in seen if m["state"] != "received"]
text = next(m for m in seen if m["text"])
age_h = (time.time() - text["written_at_ms"] / 1000) / 3600
finish(
    age_h < 1.1 and "missing" not in gaps,
    "the emergency looks at most an hour old, and the photo is never called missing",
    f"it looks {age_h:.1f} hours old, and the photo's line was {gaps} before it came",
)
