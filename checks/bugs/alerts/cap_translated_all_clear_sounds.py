"""A weather office lifts a warning in English and Spanish, and only the English block has the responseType AllClear.
Right: residents have an all-clear in both languages. (Control: both blocks have it.)"""

from apps import lines
from office import NORTH, cap, info, sirens, start_shores, two_shores
from rig import CONTROL, finish

ALL_CLEAR = "<responseType>AllClear</responseType>"
two_shores(), start_shores(60)
assert cap("one", -120, "Alert", [], info("Leave now", NORTH)).returncode == 0 and sirens("nia")
english = info("It is over", NORTH, more=ALL_CLEAR)
spanish = info("Ya ha pasado", NORTH, more=ALL_CLEAR if CONTROL else "").replace("en-US", "es")
cap("two", -1, "Update", [("one", -120)], english, spanish)
texts = sirens("nia")
cards = [(it["state"], len(it["wordings"])) for it in lines("nia", "alert", "list")]
finish(
    cards == [("all_clear", 2)],
    "one all-clear in two languages",
    f"Nia has {cards}, and is warned of {texts}",
)
