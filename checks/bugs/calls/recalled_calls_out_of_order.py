"""Ana backs up and calls, and Maria closes that call. Ana calls again, and Maria takes that one. Ana then restores the backup.
Right: her calls come back in the order in which she made them. (CONTROL: Maria has only taken the first.)"""

import os
import time

from desks import attach
from rig import app, finish, gateway, harbor, lines, node, region, resident, until

PASSPHRASE = "correct horse\n"
WORDS = ["A tree is on the car", "The house is on fire"]


def own() -> list[tuple[str, str]]:
    return [(line["text"], line["call"]["stage"]) for line in lines("spare", "list", "Emergency call")]


region(gateway("hall", 0))
harbor("region", "desk", "cove.toml", "maria", resident("maria", "hall"))
time.sleep(1.1)
harbor("region", "sign", "cove.toml", "cove")
app("maria", "--region", "cove/region.plan", "card")
node("hall"), resident("ana", "hall"), attach("maria", 0)
ana = attach("ana", 1)
app("ana", "backup", "ana.backup", input=PASSPHRASE)
for words, mark in zip(WORDS, ["taken" if os.environ.get("CONTROL") else "closed", "taken"], strict=True):
    app("ana", "call", words)
    app("maria", "mark", mark, lines("maria", "calls")[-1]["id"])
    time.sleep(3)
ana.kill(), ana.wait()
app("spare", "restore", "ana.backup", input=PASSPHRASE)
attach("spare", 2)
assert until(lambda: len(own()) == 2, 30)
finish([words for words, _ in own()] == WORDS, "the calls in order", f"she has {own()}")
