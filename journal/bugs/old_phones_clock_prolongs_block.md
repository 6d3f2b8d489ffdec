# A lost phone's fast clock prolonged a block

**Found by** a tester, which is a model, on real processes. [The roster's past blocks](restore_shows_text_from_ended_block.md) had brought it.

**How it showed.** Her old phone was an hour fast when she lifted a block. For an hour after her restore, what he wrote was folded.

**Cause.** The roster dated the block's end in the future, and the app believed it.

**Fix.** A block that a roster says has ended, ends no later than the roster's arrival.

**Left.** What he wrote between the unblock and then, within that clock's error, is still labelled if it first comes after the restore.

**Test.** The script of this name.
