"""A script of Ana's asks Eli for supplies with no words, and then Ben for water. She later tells only Ben that her need is over. Right: Eli's request
stands, as Ben never had it. Eli is told that it is over. (CONTROL: the two requests are 11 s apart.)"""

import time

from apps import app
from family import relative, relatives
from rig import CONTROL, finish

relatives("ana", "ben", "eli")
app("ana", "check-in", "--supplies", "--people", 4, "--to", "eli")
assert relative("eli", "ana")["need"]
time.sleep(11 * CONTROL)
app("ana", "check-in", "--supplies", "water", "--to", "ben")
app("ana", "check-in", "--replace-need", "--to", "ben")
row = relative("eli", "ana")
finish(
    row["need"],
    "Eli still has her request",
    f"he has a need: {bool(row['need'])}; he last heard {row['heard']['item']}",
)
