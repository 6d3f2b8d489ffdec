"""While Ana's app is closed, Luis replaces Maria as the only dispatcher, and every node has that plan. Ana's script runs `send --emergency`.
It goes to Maria alone, who can read it and is off the list, and exits with 0. Right: Luis gets it. (CONTROL: Ana's app had that plan.)"""

from apps import app, lines, page, resident, take_plan
from nodes import node
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor, until

region(gateway("hall", 0))
harbor("region", "desk", "cove.toml", "Maria", resident("maria", "hall")), sign()
resident("ana", "hall")
(
    harbor("region", "desk", "cove.toml", "Luis", resident("luis", "hall")),
    harbor("region", "revoke", "--desk", "cove.toml", "Maria"),
    sign(),
)
take_plan(*["luis", "maria"] + ["ana"] * CONTROL)
node("hall"), page("luis", 0), page("maria", 1)
done = app("ana", "send", "--emergency", "--until", "delivered", "The water is in the house", must=False)


def texts(who):
    return [call["text"] for call in lines(who, "calls")]


until(lambda: texts("luis"), 30)
finish(
    texts("luis") and not texts("maria"),
    "Luis has it, and Maria does not",
    f"it exits {done.returncode}; Luis has {texts('luis')}, and Maria {texts('maria')}",
)
