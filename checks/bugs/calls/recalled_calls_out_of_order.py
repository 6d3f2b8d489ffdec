"""Ana backs up and calls, and Maria closes that call. Ana calls again, and Maria takes that one. Ana then restores the backup.
Right: her calls come back in the order in which she made them. (CONTROL: Maria has only taken the first.)"""

import time

from apps import app, lines, resident
from desks import appoint_desks, attach
from nodes import node
from regions import gateway, region
from rig import CONTROL, finish, kill, until

PASSPHRASE = "correct horse\n"
WORDS = ["A tree is on the car", "The house is on fire"]


def own() -> list[tuple[str, str]]:
    return [(line["text"], line["call"]["stage"]) for line in lines("spare", "list", "Emergency call")]


region(gateway("hall", 0))
appoint_desks({"maria": "hall"})
node("hall"), resident("ana", "hall"), attach("maria", 0)
ana = attach("ana", 1)
app("ana", "backup", "ana.backup", input=PASSPHRASE)
for words, mark in zip(WORDS, ["taken" if CONTROL else "closed", "taken"], strict=True):
    app("ana", "call", words)
    app("maria", "mark", mark, lines("maria", "calls")[-1]["id"])
    time.sleep(3)
kill(ana)
app("spare", "restore", "ana.backup", input=PASSPHRASE)
attach("spare", 2)
assert until(lambda: len(own()) == 2, 30)
finish([words for words, _ in own()] == WORDS, "the calls in order", f"she has {own()}")
