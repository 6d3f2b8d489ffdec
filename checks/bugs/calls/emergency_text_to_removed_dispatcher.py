"""While Ana's app is closed, Luis replaces Maria as the only dispatcher, and every node has that plan. Ana's script runs `send --emergency`.
It goes to Maria alone, who can read it and is off the list, and exits with 0. Right: Luis gets it. (CONTROL: Ana's app had that plan.)"""

import os

from rig import app, finish, gateway, harbor, lines, node, page, region, resident, sign, until

region(gateway("hall", 0))
harbor("region", "desk", "cove.toml", "Maria", resident("maria", "hall")), sign()
resident("ana", "hall")
(
    harbor("region", "desk", "cove.toml", "Luis", resident("luis", "hall")),
    harbor("region", "revoke", "--desk", "cove.toml", "Maria"),
    sign(),
)
for who in ["luis", "maria"] + ["ana"] * bool(os.environ.get("CONTROL")):
    app(who, "--region", "cove/region.plan", "card")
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
