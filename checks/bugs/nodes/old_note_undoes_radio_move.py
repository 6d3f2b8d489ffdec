"""Ben lives at Hall and shelters at School, which a link joins to it. School loses power, so he moves to Isle, which tells Hall by radio, and a text reaches him
there. His phone is then flat for two days. School comes back, with his older note on its disk. He opens his app at Isle, and Cai, at Hall, sends him an
emergency. It must be shown within three minutes. In the control School comes back after 21 hours, and all else is the same. Needs libfaketime, which makes the hours pass."""

import os
import time

from apart import at, open_at, site, start
from apps import resident
from clocks import later_clocks
from family import received
from nodes import await_routes, node_counts, node_status
from radios import Air
from regions import channel, link, modem, region
from rig import BASE, CONTROL, finish, kill, stop, until

air, tnc, env = Air(BASE + 14), modem(tcp=f"127.0.0.1:{BASE + 14}"), later_clocks(0)
region(
    site("hall", 0),
    tnc,
    site("school", 1),
    site("isle", 2, x_km=5),
    tnc,
    link("hall", "school"),
    channel("hall", "isle"),
)
_, school, _ = [start(name, i, env=env) for i, name in enumerate(["hall", "school", "isle"])]
await_routes(2)
ana, ben, cai = [resident(who, "hall") for who in ("ana", "ben", "cai")]
at(1, "ben", "list", env=env)
time.sleep(3)
kill(school)
phone = open_at(2, "ben", env=env)
at(0, "ana", "send", "--to", ben, "Are you on the isle?", "--until", "delivered", "--timeout-s", 120, env=env)
stop(phone)

for hours in range(3, 52, 3):
    later_clocks(hours), time.sleep(4)
    if hours == (21 if CONTROL else 51):
        start("school", 1, env=env), await_routes(2), time.sleep(15)
await_routes(2)
open_at(2, "ben", env=env)
time.sleep(15)
at(0, "cai", "send", "--to", ben, "--emergency", "Mother needs her insulin", env=env)
since = time.monotonic()
is_shown = until(lambda: time.sleep(1) or received("ben", cai), 180)
got = (
    f"{received('ben', cai)} after {time.monotonic() - since:.0f} s; School, which he left two days ago, has {node_counts(1)['in_mailboxes']} in mailboxes, "
    f"and the nodes list {[it['part'] for i in range(3) for it in node_status(i)['problems']]}"
)
if os.environ.get("HOW_LONG"):
    for hours in 51.2, 51.4, 51.6, 52, 53:
        later_clocks(hours)
        time.sleep(15)
        print(f"{hours - 51:.1f} h later he has {received('ben', cai)}")
finish(is_shown, "Ben is shown the emergency", got)
