# A check-in just after a restore went to someone who was blocked

**Found by** a tester, which is a model, on real processes.

**How it showed.** Ana blocked a relative after her backup. She restored it and checked in at once, and he got her words, although her gateway had the roster.

**Cause.** The drafts were made before the app had attached. The block that came next stopped only copies of posts, and a mailed roster came after the drafts had gone.

**Fix.** A block that a roster brings back cancels every draft for that contact but an emergency, as that draft is about to be sealed. Drafts wait for the roster as incoming messages do.

**Tests.** The script of this name, and `what_she_writes_just_after_a_restore_goes_to_nobody_whom_she_had_blocked`.

**Cost.** What is written in the first 2 s of a restored app's first attachment leaves up to 2 s later.
