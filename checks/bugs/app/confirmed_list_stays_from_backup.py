"""Ana renames a group while her gateway is down, makes a backup, and restores it. Ben learns the name from her restored app, and they both post.
Right: her app stops saying that the list is from the backup. (CONTROL: Ben hears of the name before the backup.)"""

import time

from apps import app, friends, lines, page, send
from commands import answer_to
from nodes import start_first
from regions import gateway, region
from rig import CONTROL, finish, kill, until

PASSPHRASE = "a long passphrase\n"
region(gateway("quay", 0))
friends("quay", "quay")
(quay,) = start_first("quay")
ana, _ = page("ana", 0), page("ben", 1)
assert send("ana", "ben", "Hi") and send("ben", "ana", "Hello")
app("ana", "group", "make", "street", "ben")
assert until(lambda: lines("ben", "list", "street"), 20)


def group(who):
    return next(it for it in answer_to(who, "conversations", search="", skip=None) if it["group"])


if not CONTROL:
    kill(quay), time.sleep(1)
answer_to("ana", "edit_group", group=group("ana")["key"], name="lane"), time.sleep(2)
app("ana", "backup", "ana.backup", input=PASSPHRASE)
kill(ana), CONTROL or start_first("quay")
app("new", "restore", "ana.backup", input=PASSPHRASE), page("new", 2)
assert until(lambda: group("ben")["name"] == "lane", 40)
assert send("new", "lane", "I am back") and send("ben", "lane", "Good")
finish(
    until(lambda: not group("new")["group"]["is_from_backup"], 45),
    "a confirmed list",
    f"is_from_backup is {group('new')['group']['is_from_backup']}",
)
