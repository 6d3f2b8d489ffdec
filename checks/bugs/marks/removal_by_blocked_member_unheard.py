"""Ana has blocked Ben, who then removes Cai from their group. Every app is running, and Dee hears of it. Ana then writes to
the group. Right: Cai gets no copy. (CONTROL: Ben is not blocked.)"""

import time

from apps import app, lines, page, resident
from nodes import start_node
from regions import gateway, region
from rig import CONTROL, finish, until

region(gateway("quay", 0))
start_node("quay", 0, within_s=30)
cards = {who: resident(who, "quay") for who in ["ana", "ben", "cai", "dee"]}
app("ana", "group", "make", "family", cards["ben"], cards["cai"], cards["dee"])
for i, who in enumerate(cards):
    page(who, i)
assert until(lambda: all(lines(who, "list", "family") for who in cards), 30)
if not CONTROL:
    app("ana", "trust", cards["ben"], "blocked")
app("ben", "group", "remove", "family", "cai")
time.sleep(20)
[sent] = lines("ana", "send", "--to", "family", "The key is under the mat")
readers = [copy["to"]["name"] for copy in sent["group"]["copies"]]
finish("cai" not in readers, "no copy for cai", readers)
