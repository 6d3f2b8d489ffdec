"""Ben backs up. Ana asks him for insulin, and he reads that. He restores the backup. She checks in as safe, and does not end her request. Right: his Family
has her need, or still says that the row is from a backup. It shows her as safe, with no need and no mark. (CONTROL: he backs up after her request.)"""

import shutil
import time

from apps import PASSPHRASE, app, page
from family import relative, relatives, said
from rig import CONTROL, finish, until

relatives("ana", "ben"), page("ana", 0)
CONTROL or app("ben", "backup", "copy", input=PASSPHRASE)
app("ana", "check-in", "--supplies", "insulin")
assert relative("ben", "ana")["need"]
assert until(lambda: relative("ana", "ben")["our_need"]["state"] == "delivered", 30)
CONTROL and app("ben", "backup", "copy", input=PASSPHRASE)
shutil.rmtree("ben"), app("ben", "restore", "copy", input=PASSPHRASE), page("ben", 1)
time.sleep(3), app("ana", "check-in", "--until", "delivered"), time.sleep(5)
his, hers = relative("ben", "ana"), relative("ana", "ben")
finish(
    his["need"] or his.get("is_from_backup"),
    "her need, or a mark",
    f"he has need={said(his['need'])}, is_safe={his.get('is_safe')} and is_from_backup={his.get('is_from_backup')}; she has {said(hers['our_need'])!r} as {hers['our_need']['state']}",
)
