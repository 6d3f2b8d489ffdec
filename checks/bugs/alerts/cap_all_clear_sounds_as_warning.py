"""A weather office lifts a storm warning. Its update repeats the warning's words, and says that it is over only by the responseType AllClear.
Right: residents see an all-clear in its place. (Control: the office sends a Cancel.)"""

from apps import lines
from office import NORTH, cap, info, sirens, start_shores, two_shores
from rig import CONTROL, finish

WORDS = "Violent storm. Do not travel"
two_shores(), start_shores(60)
assert cap("one", -120, "Alert", [], info(WORDS, NORTH)).returncode == 0 and sirens("nia")
lifted = info(WORDS, NORTH, more="<responseType>AllClear</responseType>")
done = cap("two", -1, "Cancel" if CONTROL else "Update", [("one", -120)], lifted)
texts = sirens("nia")
states = [it["state"] for it in lines("nia", "alert", "list")]
finish(
    not texts and states == ["cancelled" if CONTROL else "all_clear"],
    "the warning ends, and is marked as over",
    f"exit code {done.returncode} with {done.stderr!r}, and Nia is warned of {texts} and has {states}",
)
