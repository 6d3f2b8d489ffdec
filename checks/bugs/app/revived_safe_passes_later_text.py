"""With no gateway, Ben checks in as safe twice. In a later run of his app he writes that the roof has fallen in. The gateway comes back and
saves those. He cancels the check-in that is on its way, as it is no longer true. Ana then opens her app.
Right: no "I'm safe" stands below his later text, and her Family does not call him safe.
(CONTROL: the gateway is up throughout.)"""

from apps import app, lines, page, send
from family import received, relative
from nodes import start_node
from rig import CONTROL, finish, stop, until
from villages import know, one_gateway

TEXT = "The roof has fallen in"
quay, cards = one_gateway("ana", "ben")
know("ana", cards, "ben"), know("ben", cards, "ana")
app("ana", "family", "add", "ben")
if not CONTROL:
    stop(quay)


def states():
    return {it["state"] for it in lines("ben", "list", "ana")}


for _ in range(2):
    check_in = lines("ben", "check-in", "--to", "ana", "--until", "saved" if CONTROL else "waiting")[-1]
assert send("ben", "ana", TEXT, "waiting")
if not CONTROL:
    start_node("quay", 0, 60)
page("ben", 1)
assert until(lambda: "waiting" not in states(), 90)
app("ben", "cancel", check_in["id"])
page("ana", 0)
assert until(lambda: not states() & {"waiting", "saved"}, 60)
read, is_safe = received("ana", "ben"), relative("ana", "ben")["is_safe"]
finish(
    read[-1] == TEXT and not is_safe,
    "his text is his latest word at Ana's",
    f"she reads {read}, and Family has is_safe={is_safe}",
)
