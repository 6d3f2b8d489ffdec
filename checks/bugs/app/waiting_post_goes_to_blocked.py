"""Ana's gateway is off, so her post to a group waits on her device. She blocks Eve, a member. When the gateway is back, her app
seals the post for Eve and sends it. Right: a blocked member gets only her changes to the list. (CONTROL: she blocks Eve first.)"""

from apps import app, page, send
from listings import texts
from nodes import start_node
from rig import CONTROL, finish, kill, until
from villages import know, one_gateway

quay, cards = one_gateway("ana", "ben", "eve")
know("ana", cards, "ben", "eve")
app("ana", "group", "make", "street", "ben", "eve")
kill(quay), page("ana", 0)
if CONTROL:
    app("ana", "trust", "eve", "blocked")
assert send("ana", "street", "I sleep at the school tonight", "waiting")
app("ana", "trust", "eve", "blocked")
start_node("quay", 0, 60)
assert until(lambda: texts("ben", "street"), 60)
finish(not texts("eve", "street"), "Eve gets no copy", f"Eve reads {texts('eve', 'street')}")
