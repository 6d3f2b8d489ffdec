"""With no gateway, Ana checks in with "Staying at home", writes Ben the text "We had to leave", and checks in with "At the school", which replaces the first check-in.
A gateway saves both while Ben's phone is off. She cancels the second check-in, so the first goes after all. If Ben is shown it, it must be above her text, as it is for her.
(CONTROL: she doesn't cancel.)"""

from apart import open_at, site, start
from apps import app, friends, lines
from listings import received
from regions import region
from rig import CONTROL, finish, until

region(site("hall", 0))
friends("hall", "hall")
app("ana", "check-in", "--to", "ben", "--until", "waiting", "Staying at home")
app("ana", "send", "--to", "ben", "--until", "waiting", "We had to leave")
second = lines("ana", "check-in", "--to", "ben", "--until", "waiting", "At the school")[-1]["id"]
start("hall", 0), open_at(0, "ana")
assert until(lambda: lines("ana", "list", "ben")[-1]["state"] == "saved", 20)
if not CONTROL:
    app("ana", "cancel", second)
app("ana", "send", "--to", "ben", "Call me")
open_at(0, "ben")
assert until(lambda: len(received("ben", "ana")) > 1 and received("ben", "ana")[-1]["text"] == "Call me", 20)
hers, his = [it["text"] for it in lines("ana", "list", "ben")], [it["text"] for it in received("ben", "ana")]
finish(his == sorted(his, key=hers.index), "Ben reads her words in order", f"he reads {his}, and she {hers}")
