"""An alerter rehearses with a copy of a CAP file whose status she has set to Exercise. Her colleague issues the real file. She then cancels her drill by its number.
Right: the real order stays in force, as a drill never acts on a real alert. (CONTROL: the copy has another identifier too.)"""

import time

from apps import app, lines, resident
from nodes import start_first
from office import at, box, placed_info
from rig import CONTROL, finish, until
from shores import two_alerters

two_alerters()
resident("nia", "north")
start_first("north", "south")


def issue(who, name, status):
    open("alert.xml", "w").write(
        f'<alert xmlns="urn:oasis:names:tc:emergency:cap:1.2"><identifier>{name}</identifier><sender>office@example.org</sender>'
        f"<sent>{at(-10)}</sent><status>{status}</status><msgType>Alert</msgType><scope>Public</scope>"
        f"{placed_info('Leave now', 'North', box(44.2, 44.4))}</alert>"
    )
    return lines(who, "alert", "cap", "alert.xml")[0]


def real():
    return [it["state"] for it in lines("nia", "alert", "list") if not it["is_test"]]


drill = issue("night", "copy" if CONTROL else "one", "Exercise")
issue("desk", "one", "Actual")
assert until(lambda: real() == ["current"], 30)
app("night", "alert", "cancel", drill["thread"]), time.sleep(4)
finish(real() == ["current"], "the real order stays in force", real())
