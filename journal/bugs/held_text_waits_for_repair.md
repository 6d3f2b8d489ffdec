# A held text waits for a repair if the app restarts before the answer

**Open. No fix has been tried.**

**Found by** the tester `restore`, a model. The fix of [blocked_text_held_up](blocked_text_held_up.md) made it.

**How it shows.** Ana's app holds a new text from a slow clock, and is closed before Ben answers. The text is shown only 283 s after both are back.

**Cause,** as read. The app's copy is only in memory. A gateway that is the text's origin keeps a declined one only for repair, which `Reconsider` doesn't reach.

**To try.** Store what is held, or have `Reconsider` bring such repairs forward.

**Test.** The script of this name.
