"""Maria's backup is from before Ana first ran her app. Ana calls with her name ticked, and her phone dies. Maria and her colleague Dev both see the name. Maria's laptop dies, and she restores the backup.
She gets the call back as from "Unknown", while Dev, beside her, has the name. Right: both have it. (Control: the backup is made after Ana first ran her app.)"""

import shutil
import time

from apps import app, lines
from commands import answer_to
from desks import attach, start_desks
from rig import CONTROL, finish, kill, until


def names(who):
    return [it["call"]["name"] for it in lines(who, "calls")]


start_desks(("maria", "hall"), ("dev", "hall"))
maria, _ = attach("maria", 0), attach("dev", 1)
app("maria", "backup", "early.bak", input="a long passphrase\n")
ana = attach("ana", 2)
# The page does this as it makes the identity.
answer_to("ana", "share_name", is_shared=True)
time.sleep(5)
app("maria", "backup", "late.bak", input="a long passphrase\n")
app("ana", "call", "--with-name", "The water is in the house")
assert until(lambda: names("maria") == names("dev") == ["ana"], 30)
kill(ana, maria), shutil.rmtree("maria")
app("maria", "restore", "late.bak" if CONTROL else "early.bak", input="a long passphrase\n")
attach("maria", 3)
assert until(lambda: names("maria"), 60)
is_named = until(lambda: names("maria") == ["ana"] or time.sleep(2), 60)
finish(
    is_named,
    "the call has the name that its caller gave",
    f"Maria has {names('maria')}, and Dev {names('dev')}",
)
