"""Only radio reaches Ben's home, and he is staying at Ana's gateway, which has 4 MiB and is empty. She sends him a photo of 2 MB, which is admitted and saved.
No node or link has a fault, and both are attached to the node that holds it, so it should be shown. In the control that gateway has 64 MiB."""

import os
import time

from apps import app, lines, page, resident, send
from nodes import node, node_status
from proxies import move_port
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish, until

Air(BASE + 14)
tnc = modem(tcp=f"127.0.0.1:{BASE + 14}")
size = 64 if CONTROL else 4
region(gateway("hall", 0, storage_mib=size), tnc, gateway("isle", 1), tnc, channel("hall", "isle"))
# His home listens for apps on another port than the plan has, so it is out of his reach.
move_port("isle", BASE + 4, BASE + 10)
ana, ben = resident("ana", "hall"), resident("ben", "isle")
node("hall"), node("isle")
page("ana", 0), page("ben", 1)
assert until(lambda: [lines(who, "status")[0]["gateway"] for who in ("ana", "ben")] == ["hall", "hall"], 60)
time.sleep(5)
open("roof.jpg", "wb").write(os.urandom(2_000_000))
done = app(
    "ana", "send", "--to", ben, "--file", "roof.jpg", "--until", "delivered", "--timeout-s", 80, must=False
)
finish(
    done.returncode in (0, 4),
    "the photo is delivered or refused",
    f"exit code {done.returncode}; it is {[m['state'] for m in lines('ana', 'list', ben)]}, and a later text is "
    f"{'delivered' if send('ana', ben, 'Did you get it?') else 'not delivered'}; the hall has queued {node_status(0)['node']['queued']}, "
    f"counts {node_status(0)['node']['counts']} and lists {node_status(0)['problems']}",
)
