"""Ben removes Cai by mistake, and adds him again. Afterwards Ana, who has heard of neither, writes to the group with no gateway in reach. Right: Cai gets
it, as he is on her list when she writes and when she has read her mail. His copy is cancelled, and her line says that the post is, though Ben has it.
(CONTROL: Ben changes nothing.)"""

from apps import app, lines, page
from groups import members
from listings import texts
from nodes import start_node
from rig import CONTROL, finish, stop, until
from villages import know, one_gateway

quay, cards = one_gateway("ana", "ben", "cai")
know("ana", cards, "ben", "cai"), know("ben", cards, "cai")
app("ana", "group", "make", "street", "ben", "cai"), app("ben", "list"), app("cai", "list")
if not CONTROL:
    app("ben", "group", "remove", "street", "cai"), app("ben", "group", "add", "street", "cai")
stop(quay), page("ana", 0)
app("ana", "send", "--to", "street", "The bus leaves at six", "--until", "waiting")
start_node("quay", 0, 30), page("ben", 1), page("cai", 2)
assert until(lambda: texts("ben", "street"), 60) and len(members("ana")) == 3
has_it = until(lambda: texts("cai", "street"), 20)
(post,) = [it for it in lines("ana", "list", "street") if it["text"]]
finish(
    has_it,
    "Cai reads it",
    f"he has {has_it}; her line is {post['state']}, with {[(it['to']['name'], it['state']) for it in post['group']['copies']]}",
)
