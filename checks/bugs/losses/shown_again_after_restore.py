"""A text that was saved in Ana's backup is shown to Ben a second time when she is restored after 1,024 later ones.
Right: he has it once."""

import time

from apps import app, lines, page, resident, send
from nodes import start_node
from regions import gateway, region
from rig import CONTROL, finish, stop

region(gateway("hall", 0))
start_node("hall", 0, within_s=20)
ana, ben = resident("ana", "hall"), resident("ben", "hall")
assert send("ana", ben, "the road is open", "saved")
app("ana", "backup", "ana.backup", input="correct horse battery\n")
phone, _ = page("ana", 0), page("ben", 1)
assert send("ana", ben, "hello")
for i in range(1000 if CONTROL else 1030):
    app("ana", "send", "--to", ben, "--until", "waiting", f"text {i}")
assert send("ana", ben, "that is all", seconds=60)
stop(phone)
app("new", "restore", "ana.backup", input="correct horse battery\n")
page("new", 2)
assert send("new", ben, "I have a new phone", seconds=60)
time.sleep(10)
times = [line["text"] for line in lines("ben", "list", ana)].count("the road is open")
finish(times == 1, "Ben has it once", f"he has it {times} times")
