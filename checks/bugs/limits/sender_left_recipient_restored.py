"""Ana's text is saved, and she leaves for good. Ben is restored from a backup of before they met, and never gets it, though no
node failed. Right: he gets it. (CONTROL: she stays.)"""

from restored_reader import restore_ben_after_a_saved_text, shown
from rig import finish, until

restore_ben_after_a_saved_text()
finish(until(lambda: "the road is open" in shown(), 120), "Ben has the saved text", f"he has {shown()}")
