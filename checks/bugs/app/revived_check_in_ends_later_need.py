"""With no gateway, Ben asks for water in place of his earlier requests, and then says that he needs nothing. The gateway
comes back, and he asks for insulin. He cancels the check-in that said he needed nothing. Ana then opens her app.
Right: her Family has his request for insulin, which is his latest word and which nothing has ended.
(CONTROL: the gateway is up throughout.)"""

from apps import app, lines, page
from family import received, relative, said
from nodes import start_node
from rig import CONTROL, finish, stop, until
from villages import know, one_gateway

FIRST_STATE = "saved" if CONTROL else "waiting"
quay, cards = one_gateway("ana", "ben")
know("ana", cards, "ben"), know("ben", cards, "ana")
if not CONTROL:
    stop(quay)


def check_in(state, *args):
    return lines("ben", "check-in", "--to", "ana", "--until", state, "--timeout-s", 90, *args)[-1]


check_in(FIRST_STATE, "--supplies", "--replace-need", "water")
mistake = check_in(FIRST_STATE, "--replace-need")
if not CONTROL:
    start_node("quay", 0, 60)
page("ben", 1)
assert check_in("saved", "--supplies", "insulin")["state"] == "saved"
app("ben", "cancel", mistake["id"])
assert until(lambda: all(it["state"] != "waiting" for it in lines("ben", "list", "ana")), 60)
page("ana", 0)
assert until(lambda: all(it["state"] not in ("waiting", "saved") for it in lines("ben", "list", "ana")), 60)
hers = [it["text"] for it in relative("ana", "ben")["needs"]]
his = [(it["text"], it["state"]) for it in relative("ben", "ana")["our_needs"]]
finish(
    "insulin" in hers,
    "Ana's Family has Ben's request for insulin",
    f"it has {hers}, and {said(relative('ana', 'ben')['check_in'])!r} as his latest; "
    f"she reads {received('ana', 'ben')}; his app has {his} standing",
)
