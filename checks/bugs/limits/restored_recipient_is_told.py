"""Ana's text is saved, and she leaves. Ben is restored from a backup of before they met, and can't open it. He must be told that
some mail did not open, with no line that says who wrote, and have it once she is back. (CONTROL: she stays.)"""

from apps import lines, page
from restored_reader import restore_ben_after_a_saved_text, shown
from rig import CONTROL, finish, until

restore_ben_after_a_saved_text()
is_told = CONTROL or (until(lambda: lines("new", "status")[0]["has_unopened_mail"], 60) and not shown())
early = shown()
if not CONTROL:
    page("ana", 3)
finish(
    is_told and until(lambda: shown() == ["the road is open"], 120),
    "Ben is told, has no line, and then has only the text",
    f"he has {early}, and then {shown()}",
)
