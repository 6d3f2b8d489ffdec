# A file's copy was garbled if its target changed county while it crossed

**Found by** a tester, which is a model, in fixes that had not been released.

**How it showed.** A wiped gateway never got a video back of which its mirror had every piece.

**Cause.** By reading, a record's header is longer while its target is abroad, so later pieces were shifted against earlier ones.

**Fix.** A ward cuts the pieces from the record's end, by the size at which it was given, so only the first piece changes. That size is forgotten at a restart, so a holder also checks a file against its fingerprint when the last piece comes, and refuses one that is garbled.

**Cost.** The holder reads and hashes each file once. A garbled one crosses again, a minute later.

**Test.** The script of this name.
