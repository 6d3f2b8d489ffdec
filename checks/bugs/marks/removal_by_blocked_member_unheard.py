"""Ana has blocked Ben, who then removes Cai from their group. Every app is running, and Dee hears of it. Ana then writes to
the group. Right: Cai gets no copy. (CONTROL: Ben is not blocked.)"""

import os
import time

from rig import app, finish, gateway, lines, node, node_status, page, region, resident, until

region(gateway("quay", 0))
node("quay")
assert until(lambda: node_status(0), 30)
cards = {who: resident(who, "quay") for who in ["ana", "ben", "cai", "dee"]}
app("ana", "group", "make", "family", cards["ben"], cards["cai"], cards["dee"])
for i, who in enumerate(cards):
    page(who, i)
assert until(lambda: all(lines(who, "list", "family") for who in cards), 30)
if not os.environ.get("CONTROL"):
    app("ana", "trust", cards["ben"], "blocked")
app("ben", "group", "remove", "family", "cai")
time.sleep(20)
[sent] = lines("ana", "send", "--to", "family", "The key is under the mat")
readers = [copy["to"]["name"] for copy in sent["group"]["copies"]]
finish("cai" not in readers, "no copy for cai", readers)
