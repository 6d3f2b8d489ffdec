"""Ana's folder is copied while her app runs. She sends two texts, and the copy is laid over the folder, which the app can't notice. While Ben's app is closed,
she writes a text and then an emergency. Right: he has those two in the order of their writing. (CONTROL: the copy is not put back.)"""

import signal
import time

from apps import friends, lines, page, send
from folders import copy_files
from nodes import node
from regions import gateway, region
from rig import CONTROL, finish, until

region(gateway("quay", 0))
ana, ben = friends("quay", "quay")
node("quay")
his, hers = page("ben", 1), page("ana", 0)
assert send("ana", "ben", "Hello", "delivered", 60) and send("ana", "ben", "All well?", "delivered", 60)
time.sleep(3)
hers.send_signal(signal.SIGSTOP)
copy_files("ana", "copy")
hers.send_signal(signal.SIGCONT)
assert send("ana", "ben", "It rains", "delivered", 60) and send("ana", "ben", "And blows", "delivered", 60)
his.terminate(), hers.kill(), his.wait(), hers.wait()
if not CONTROL:
    copy_files("copy", "ana")
page("ana", 2)
written = ["Come to the house", "Do not come, it is flooded"]
assert send("ana", "ben", written[0], "saved", 60)
assert send("ana", "ben", written[1], "saved", 60, "--emergency")
page("ben", 3)


def shown():
    return [it["text"] for it in lines("ben", "list", "ana") if it.get("text") in written]


assert until(lambda: len(shown()) == 2, 150), shown()
finish(shown() == written, f"Ben has {written}", f"he has {shown()}")
