"""A resident set up their app before the operator listed a desk. The gateway in reach has the new plan, but `harbor app call` fails each time without asking for it.
Right: the call reaches the desk. (Control: they ran `harbor app list` first.)"""

import os
import time

from rig import app, finish, gateway, harbor, lines, node, node_status, page, region, resident, sign, until

CONTROL = os.environ.get("CONTROL")


region(gateway("hall", 0))
resident("ana", "hall")
harbor("region", "desk", "cove.toml", "Maria", resident("maria", "hall")), sign()
app("maria", "--region", "cove/region.plan", "card")
node("hall")
assert until(lambda: node_status(0), 10)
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
