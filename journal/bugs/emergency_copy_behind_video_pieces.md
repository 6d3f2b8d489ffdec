# An emergency's copy waited behind a video's pieces

**Found by** a tester, which is a model, in a fix that had not been released.

**How it showed.** At 64 kbit/s an emergency was lost with its gateway while a video was being copied.

**Cause.** Its row went first in the sync, but its letter was ordinary news.

**Fix.** Letters go with emergencies while an emergency's row is owed, and so does its acknowledgement.

**Test.** The script of this name.
