"""Maria's backup is from before Ana's phone passed to Rosa, who put her own name in it. Maria restores that backup, and Rosa calls with her name.
Right: Dev, who knows the new name, sees it. He is given Maria's old one. (CONTROL: Maria doesn't restore.)"""

import shutil
import time

from apps import app, lines
from commands import answer_to
from desks import attach, start_desks
from rig import CONTROL, finish, kill, until


def names(who):
    return [it["call"]["name"] for it in lines(who, "calls")]


start_desks(("maria", "hall"), ("dev", "hall"))
maria, _, _ = attach("maria", 0), attach("dev", 1), attach("ana", 2)
answer_to("ana", "share_name", is_shared=True), time.sleep(5)
app("maria", "backup", "early.bak", input="a long passphrase\n")
answer_to("ana", "rename", name="Rosa"), time.sleep(8)
if not CONTROL:
    kill(maria), shutil.rmtree("maria")
    app("maria", "restore", "early.bak", input="a long passphrase\n")
    attach("maria", 3), time.sleep(3)
app("ana", "call", "--with-name", "The water is in the house")
finish(
    until(lambda: time.sleep(3) or names("dev") == ["Rosa"], 20),
    "Dev has the name that the caller gave",
    f"Dev has {names('dev')}, and Maria {names('maria')}",
)
