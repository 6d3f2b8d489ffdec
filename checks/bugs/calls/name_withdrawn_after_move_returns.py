"""Ana lets desks have her name, and backs up to move to a safer app. She then unticks that box in the old page, which still offers to erase itself.
In the new app she calls. Right: the page asks for a new backup first, and the call has no name. (CONTROL: she unticks it before the backup.)"""

import base64
import shutil

from apps import app, lines, page
from commands import answer_to, status
from desks import attach, start_desks
from rig import CONTROL, finish, stop, until

start_desks(("maria", "hall"))
_, old = attach("maria", 0), page("ana", 1)
answer_to("ana", "share_name", is_shared=not CONTROL)
backup = answer_to("ana", "move_out", passphrase="a long passphrase")
if not CONTROL:
    answer_to("ana", "share_name", is_shared=False)
if not status("ana")["is_moved_out"]:
    backup = answer_to("ana", "move_out", passphrase="a long passphrase")
open("move.bak", "wb").write(base64.b64decode(backup))
stop(old), shutil.rmtree("ana")
app("ana", "restore", "move.bak", input="a long passphrase\n"), attach("ana", 2)
app("ana", "call", "My neighbour is hitting his wife")
names = [it["call"]["name"] for it in until(lambda: lines("maria", "calls"), 20)]
finish(names == [None], "the call has no name", f"its name is {names}")
