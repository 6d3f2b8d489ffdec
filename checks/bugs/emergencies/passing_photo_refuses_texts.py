"""A gateway of 16 MiB holds a video of 6 MB for Dee, whose phone is off. Ben walks out of its range just as one of 7 MB comes for him by the link. Files may
fill 55% of a store, so Eve should still be able to send a text there. In the control Ben has closed his app a moment before."""

import os
import signal
import time

from apps import app, lines, page, resident
from nodes import node, node_counts, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, until

region(gateway("quay", 0), gateway("isle", 1, storage_mib=16), link("quay", "isle"))
ana = resident("ana", "quay")
ben, dee, eve = (resident(who, "isle") for who in ("ben", "dee", "eve"))
node("quay"), node("isle")
assert until(lambda: node_counts(0).get("reachable_nodes") == 2, 30)
page("ana", 0), page("eve", 2)
phone = page("ben", 1)
assert until(
    lambda: [lines(who, "status")[0]["gateway"] for who in ("ana", "ben", "eve")] == ["quay", "isle", "isle"],
    60,
)
for to, size in (dee, 6_000_000), (ben, 7_000_000):
    if to == ben:
        phone.send_signal(signal.SIGTERM if CONTROL else signal.SIGSTOP), time.sleep(1)
    open("roof.mp4", "wb").write(os.urandom(size))
    app("ana", "send", "--to", to, "--file", "roof.mp4")
    time.sleep(5)
phone.kill(), time.sleep(20)
done = app("eve", "send", "--to", ana, "--until", "delivered", "The road is open", must=False)
store = node_status(1)["node"]["store"]
finish(
    done.returncode == 0,
    "Eve's text is delivered",
    f"exit code {done.returncode}, {lines('eve', 'list', ana)[-1]['refusal']}; the store is {100 * store['live_bytes'] // store['quota_bytes']}% full",
)
