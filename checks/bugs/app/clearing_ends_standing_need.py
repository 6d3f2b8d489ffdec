"""Ben asks Ana for oxygen, and never ends that request. She presses "Clear messages" in his conversation, whose question says nothing of Family.
`family` must still print his need. In the control she clears Cai's conversation."""

from apps import app, page, send
from commands import press
from family import relative, relatives, said
from rig import CONTROL, finish

relatives("ana", "ben", "cai")
page("ana", 0)
app("ben", "check-in", "--supplies", "oxygen", "--until", "delivered")
assert send("cai", "ana", "Hello") and relative("ana", "ben")["need"]
answer = press("ana", "clear", contact="cai" if CONTROL else "ben", revision=None)
assert "answer" in answer or not CONTROL
row = relative("ana", "ben")
finish(
    row["need"],
    "Ben's need still stands",
    f"need={said(row['need'])!r}, heard={said(row['heard'])!r}, is_silent={row['is_silent']}",
)
