"""A resident set up their app before the operator listed a desk. The gateway in reach has the new plan, but `harbor app call` fails each time without asking for it.
Right: the call reaches the desk. (Control: they ran `harbor app list` first.)"""

import time

from apps import app, lines, page, resident, take_plan
from nodes import start_node
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor

region(gateway("hall", 0))
resident("ana", "hall")
harbor("region", "desk", "cove.toml", "Maria", resident("maria", "hall")), sign()
take_plan("maria")
start_node("hall", 0, within_s=10)
page("maria", 0)
if CONTROL:
    app("ana", "list")
tries = []
for words in (["call"], ["send", "--emergency"]) * 3:
    done = app("ana", *words, "The water is in the house", must=False)
    tries.append((words[0], done.returncode, done.stderr.strip()))
    time.sleep(1)
    if not done.returncode:
        break
finish(
    tries[0][1] == 0 and lines("maria", "calls"),
    "the call is shown",
    f"{len(tries)} tries: {sorted(set(tries))}; the desk has {len(lines('maria', 'calls'))}",
)
