"""`send` waits for a message that is then cancelled: it must not exit 6, which says that the message is kept and goes later.
A file that doesn't exist must give 3. (CONTROL: the message is not cancelled, and it is the contact that doesn't exist.)"""

from apps import app, lines, page, resident
from nodes import node
from regions import gateway, region
from rig import CONTROL, finish, spawn, until

IS_CONTROL = CONTROL
region(gateway("quay", 0))
ana, ben = resident("ana", "quay"), resident("ben", "quay")
app("ana", "add", ben)
page("ana", 0)
sender = spawn("send", "app", "--folder", "ana", "send", "--to", "ben", "--timeout-s", 8, "Hello")
assert until(lambda: lines("ana", "list", "ben"), 5)
node("quay") if IS_CONTROL else app("ana", "cancel", lines("ana", "list", "ben")[0]["id"])
code, state = sender.wait(), lines("ana", "list", "ben")[0]["state"]
absent = app(
    "ana",
    "send",
    "--to",
    *(["nobody", "Hello"] if IS_CONTROL else ["ben", "--file", "absent.jpg"]),
    must=False,
).returncode
finish(
    code != 6 and absent == 3,
    "no exit 6 for a cancelled message, and 3 for what doesn't exist",
    f"exit {code} for a {state} message ({open('send.log').readline()[:90]!r}), and {absent} for what doesn't exist",
)
