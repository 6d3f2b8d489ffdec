"""Ana calls for help. Dev takes the call and replies that a boat comes in ten minutes. Over two minutes later, Ana adds that no boat
has come. Tom, of the same desk, then comes on shift. Right: he sees Dev's reply with the time when it was written, above Ana's later
words. (CONTROL: Tom's app runs throughout.)"""

import json
import time

from apps import app, lines, page, resident, take_plan
from nodes import start_node
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor, until

FIRST, REPLY, LATER = "The water is at the door", "A boat is on its way to you", "No boat has come"

region(gateway("quay", 0))
for name in ("dev", "tom"):
    harbor("region", "desk", "cove.toml", name, resident(name, "quay"))
sign(), take_plan("dev", "tom"), resident("ana", "quay")
start_node("quay", 0, 20)
page("ana", 0), page("dev", 1)
if CONTROL:
    page("tom", 2)
app("ana", "call", FIRST)
(call,) = lines("dev", "calls")
app("dev", "mark", "taken", call["id"])
reply = json.loads(app("dev", "send", "--to", call["contact"], "--until", "delivered", REPLY).stdout)
time.sleep(130)
app("ana", "call", LATER)
time.sleep(3)
if not CONTROL:
    page("tom", 2)


def toms():
    return [
        it for call in lines("tom", "calls")[:1] for it in lines("tom", "list", call["contact"]) if it["text"]
    ]


assert until(lambda: len(toms()) == 3, 60), toms()
order = [it["text"] for it in toms()]
late_s = (toms()[order.index(REPLY)]["written_at_ms"] - reply["written_at_ms"]) // 1000
finish(
    order == [FIRST, REPLY, LATER] and abs(late_s) < 60,
    "Tom sees the reply above the later words, with the time when it was written",
    f"{order}, and the reply is dated {late_s} s after it was written",
)
