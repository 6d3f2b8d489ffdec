# A restore lifted the block of a stranger

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** A stranger who was blocked after the backup was met anew, and what had been discarded was shown.

**Cause.** The roster's word that she was blocked was heeded only for mail without an introduction.

**Fix.** Someone who is met anew after a restore has the roster's block. A block and its end are deposited at once.

**Left.** A contact who is in the backup has the trust that the backup gives.

**Tests.** `a_stranger_who_was_blocked_after_the_backup_stays_blocked_unless_she_lifted_that`, in `crates/resident/engine/tests/people`.
