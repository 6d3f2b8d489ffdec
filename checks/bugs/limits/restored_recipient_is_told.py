"""Ana's text is saved, and she leaves. Ben is restored from a backup of before they met, and can't open it. He must be told that
some mail did not open, with no line that says who wrote, and have it once she is back. (CONTROL: she stays.)"""

import time

from apps import app, lines, page, resident, send
from nodes import start_node
from regions import gateway, region
from rig import CONTROL, finish, stop, until

region(gateway("hall", 0))
start_node("hall", 0, within_s=20)
ana, ben = resident("ana", "hall"), resident("ben", "hall")
app("ben", "backup", "ben.backup", input="correct horse battery\n")
phones = [page("ana", 0), page("ben", 1)]
assert send("ana", ben, "hello")
time.sleep(3)
stop(phones[1])
assert send("ana", ben, "the road is open", "saved")
if not CONTROL:
    stop(phones[0])
app("new", "restore", "ben.backup", input="correct horse battery\n")
page("new", 2)


def shown():
    found = (line for talk in lines("new", "list") for line in lines("new", "list", talk["key"]))
    return [line["text"] or line["state"] for line in found if line["state"] != "restored"]


is_told = CONTROL or (until(lambda: lines("new", "status")[0]["has_unopened_mail"], 60) and not shown())
early = shown()
if not CONTROL:
    page("ana", 3)
finish(
    is_told and until(lambda: shown() == ["the road is open"], 120),
    "Ben is told, has no line, and then has only the text",
    f"he has {early}, and then {shown()}",
)
