"""While Ana's app is closed, Luis replaces Maria as the only dispatcher. Ana's script starts her app and runs `send --emergency`, while the gateway takes
under 2 s to answer. The text goes to Maria alone, and exits with 0. Right: Luis gets it. (CONTROL: the script doesn't start the app first.)"""

import signal
import threading

from apps import app, lines, page, resident, take_plan
from nodes import node, node_counts
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor, until

region(gateway("hall", 0))
harbor("region", "desk", "cove.toml", "Maria", resident("maria", "hall")), sign()
resident("ana", "hall")
(
    harbor("region", "desk", "cove.toml", "Luis", resident("luis", "hall")),
    harbor("region", "revoke", "--desk", "cove.toml", "Maria"),
    sign(),
)
take_plan("luis", "maria")
hall = node("hall")
page("luis", 0), page("maria", 1)
assert until(lambda: node_counts(0).get("attached_apps") == 2, 30)
hall.send_signal(signal.SIGSTOP)
if not CONTROL:
    page("ana", 2)
threading.Timer(1.5, hall.send_signal, [signal.SIGCONT]).start()
done = app("ana", "send", "--emergency", "--until", "delivered", "The water is in the house", must=False)


def texts(who):
    return [call["text"] for call in lines(who, "calls")]


until(lambda: texts("luis"), 30)
finish(
    texts("luis") and not texts("maria"),
    "Luis has it, and Maria does not",
    f"it exits {done.returncode}; Luis has {texts('luis')}, and Maria {texts('maria')}",
)
