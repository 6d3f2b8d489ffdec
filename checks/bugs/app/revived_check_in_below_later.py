"""With no gateway, Ana checks in as safe, and then checks in again with the words "Leaving now", which replaces the first. A gateway saves the second, and Ben reads it
while her app is closed. With no gateway again, she cancels the second, which she sees as only saved. Ben must not be shown the first below the second, as her latest word.
(CONTROL: she doesn't cancel.)"""

import time

from apart import at, open_at, site, start
from apps import app, friends, lines
from listings import received
from regions import region
from rig import CONTROL, finish, kill, until

region(site("hall", 0))
ana, ben = friends("hall", "hall")
app("ben", "family", "add", "ana")
app("ana", "check-in", "--to", "ben", "--until", "waiting", "Staying at home")
time.sleep(3)
second = lines("ana", "check-in", "--to", "ben", "--until", "waiting", "Leaving now")[-1]["id"]
hall = start("hall", 0)
phone = open_at(0, "ana")
time.sleep(2)
kill(phone), open_at(0, "ben")
assert until(lambda: len(received("ben", "ana")) == 1, 30)
kill(hall)
if not CONTROL:
    app("ana", "cancel", second)
start("hall", 0)
at(0, "ana", "send", "--to", "ben", "--until", "delivered", "Call me")
texts = [it["text"] for it in received("ben", "ana")]
finish(
    texts in (["Leaving now", "Call me"], ["Staying at home", "Leaving now", "Call me"]),
    "Ben reads her words in order",
    f"he reads {texts}, and her latest check-in in Family is {lines('ben', 'family')[0]['check_in']['text']!r}",
)
