"""A dispatcher's script sends one text of 250 bytes to a contact and to a caller, to whom 199 is the limit. The command prints only an error and
exits with 1, but the contact has it. The script sends a shorter text, or tries again, and the contact gets each try.
Right: a send that fails has gone to nobody, or prints who has it. (CONTROL: the caller is named first.)"""

from apps import app, lines, page, resident
from nodes import node
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor, until

region(gateway("hall", 0))
harbor("region", "desk", "cove.toml", "Maria", resident("maria", "hall"))
sign()
app("maria", "--region", "cove/region.plan", "add", resident("ben", "hall")), resident("ana", "hall")
node("hall"), page("maria", 0), page("ben", 1)
app("ana", "call", "The water is in the house")
to = ["ben", lines("maria", "calls")[0]["contact"]][:: -1 if CONTROL else 1]
tries = [
    app("maria", "send", "--to", to[0], "--to", to[1], "Go to the school now. " * 12, must=False)
    for _ in range(2)
]


def got():
    return [m for talk in lines("ben", "list") for m in lines("ben", "list", talk["key"])]


until(lambda: len(got()) == 2, 10)
finish(
    len(got()) <= sum(bool(done.stdout) for done in tries),
    "Ben has no text that the command did not print",
    f"exit codes {[done.returncode for done in tries]}, output {[done.stdout for done in tries]}, and Ben has {len(got())}",
)
