"""Ana sends Ben a video of 7 MB from a gateway of 16 MiB, and her app closes once it is saved. Ben gets it, and his receipt waits for her there. She writes
her next text with no gateway in reach. It should go when she has one, as nothing of hers is still on its way. In the control her app has had the receipt."""

import os
import signal
import time

from apps import app, lines, page, resident
from nodes import node_status, start_node
from regions import gateway, region
from rig import CONTROL, finish, until

region(gateway("quay", 0, storage_mib=16))
ana, ben = resident("ana", "quay"), resident("ben", "quay")
quay = start_node("quay", 0, within_s=30)
open("roof.mp4", "wb").write(os.urandom(7_000_000))
app("ana", "send", "--to", ben, "--file", "roof.mp4")
page("ben", 1)
assert until(lambda: any(m["state"] == "received" for m in lines("ben", "list", ana)), 60)
time.sleep(8)
if CONTROL:
    app("ana", "list")
quay.send_signal(signal.SIGSTOP)
app("ana", "send", "--to", ben, "--until", "waiting", "Did you get it?")
quay.send_signal(signal.SIGCONT)
page("ana", 0)


def states():
    return [m["state"] for m in lines("ana", "list", ben)]


until(lambda: states() in (["delivered", "delivered"], ["delivered", "refused"]), 60)
finish(
    states()[-1] == "delivered",
    "her text is delivered",
    f"she has {states()}, with {lines('ana', 'list', ben)[-1]['refusal']}; the store then holds {node_status(0)['node']['store']['live_bytes']} B",
)
