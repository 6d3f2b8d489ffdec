"""Two dispatchers' apps run at a desk where nobody is. The one that got a call dies ten seconds later. The other has the call, and never passes it on.
Right: the next desk has it after a minute. (Control: the one that dies is the other.)"""

import time

from apps import lines, page, resident
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, until

region(gateway("hall", 0), gateway("hill", 1), link("hall", "hill"))
for name, home in (("maria", "hall"), ("luis", "hall"), ("tom", "hill")):
    harbor("region", "desk", "cove.toml", name, resident(name, home))
sign()
resident("ana", "hall")
node("hall"), node("hill")
assert until(lambda: node_status(0) and node_status(1), 10)
apps = {name: page(name, number) for number, name in enumerate(("maria", "luis", "tom", "ana"))}
time.sleep(4)
first = lines("ana", "call", "The water is in the house")[0]["call"]["by"][0]
other = ({"maria", "luis"} - {first}).pop()
assert until(lambda: lines(other, "calls"), 10)
time.sleep(10)
apps[other if CONTROL else first].kill()
shown = until(lambda: lines("tom", "calls"), 180)
finish(bool(shown), "the next desk has the call", f"it has {len(shown)} calls")
