"""An alert for the north is updated to one for the south, with new words. Nia, in the north, is told that hers is cancelled, and presses "I have read this". She then goes south.
The warning is in force there, and she has never seen its words, but her app has it as read: no siren, and no card. Right: it is news to her. (Control: she doesn't put the cancellation away.)"""

import time

from apps import app, lines, resident
from browser import Browser
from desks import attach
from listings import alerts
from nodes import start_first
from office import two_shores
from rig import CONTROL, finish, kill, until

NEW = "The dam has broken: leave the south shelter now"
two_shores()
resident("nia", "north")
north, _ = start_first("north", "south")
attach("nia", 0)
page = Browser("nia")


def put_away(words):
    assert until(lambda: words in page.words(), 60), page.words()
    page.js("[...document.querySelectorAll('button')].find(it => it.innerText == 'I have read this').click()")
    assert until(lambda: words not in page.words(), 30)


thread = lines("desk", "alert", "send", "Leave the north shore", "--near", "north")[0]["thread"]
put_away("Leave the north shore")
app("desk", "alert", "send", NEW, "--near", "south", "--update", thread)
assert until(lambda: "Cancelled by" in page.words(), 30) and NEW not in page.words()
if not CONTROL:
    put_away("Cancelled by")
time.sleep(3)
kill(north)
assert until(lambda: lines("nia", "status")[0]["gateway"] == "south", 90)
is_shown = until(lambda: NEW in page.words(), 30)
finish(
    is_shown,
    "her page shows the warning for where she is",
    f"it says {page.words()[:120]!r}, and her app has {alerts('nia')}",
)
