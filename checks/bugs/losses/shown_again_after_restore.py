"""A text that was saved in Ana's backup is shown to Ben a second time when she is restored after 1,024 later ones.
Right: he has it once."""

import os
import time

from rig import app, finish, gateway, lines, node, node_status, page, region, resident, send, until

region(gateway("hall", 0))
node("hall")
assert until(lambda: node_status(0), 20)
ana, ben = resident("ana", "hall"), resident("ben", "hall")
assert send("ana", ben, "the road is open", "saved")
app("ana", "backup", "ana.backup", input="correct horse battery\n")
phone, _ = page("ana", 0), page("ben", 1)
assert send("ana", ben, "hello")
for i in range(1000 if os.environ.get("CONTROL") else 1030):
    app("ana", "send", "--to", ben, "--until", "waiting", f"text {i}")
assert send("ana", ben, "that is all", seconds=60)
phone.terminate(), phone.wait()
app("new", "restore", "ana.backup", input="correct horse battery\n")
page("new", 2)
assert send("new", ben, "I have a new phone", seconds=60)
time.sleep(10)
times = [line["text"] for line in lines("ben", "list", ana)].count("the road is open")
finish(times == 1, "Ben has it once", f"he has it {times} times")
