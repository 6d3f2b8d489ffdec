"""Maria's backup is from before Ana's phone passed to Rosa, who put her own name in it. Maria restores that backup, and Rosa calls with her name.
Her phone dies, and the operator lists Tom. Right: he sees the name that the caller gave. (CONTROL: Maria doesn't restore.)"""

import shutil
import time

from apps import app, lines, publish_by, resident, take_plan
from commands import answer_to
from desks import attach, start_desks
from regions import sign
from rig import CONTROL, finish, harbor, kill, until


def names(who):
    return [it["call"]["name"] for it in lines(who, "calls")]


start_desks(("maria", "hall"), ("dev", "hall")), resident("operator", "hall")
maria, dev, ana = attach("maria", 0), attach("dev", 1), attach("ana", 2)
answer_to("ana", "share_name", is_shared=True), time.sleep(5)
app("maria", "backup", "early.bak", input="a long passphrase\n")
answer_to("ana", "rename", name="Rosa"), time.sleep(8)
kill(dev)
if not CONTROL:
    kill(maria), shutil.rmtree("maria")
    app("maria", "restore", "early.bak", input="a long passphrase\n")
    attach("maria", 3), time.sleep(3)
app("ana", "call", "--with-name", "The water is in the house")
kill(ana)
harbor("region", "desk", "cove.toml", "tom", resident("tom", "hall"))
sign(), publish_by("operator"), take_plan("tom"), time.sleep(5), attach("tom", 4)
finish(
    until(lambda: time.sleep(3) or names("tom") == ["Rosa"], 20),
    "Tom has the name that the caller gave",
    f"Tom has {names('tom')}, and Maria {names('maria')}",
)
