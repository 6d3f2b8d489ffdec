# A name that was withdrawn after a move's backup went to the desks again

Found by a tester, which is a model.

**Cause.** That choice did not outdate the backup, as a new name does. So the page offered to erase the only copy that had it.

**Fix.** It does now.

**Test.** The script.
