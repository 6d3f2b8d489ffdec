# One rotten bit expired mail in intact records

**Found by** the tester `core`, a model.

**How it showed.** A bit flipped in an old list of removals. After a restart, a text that had been saved seconds before was dropped as expired.

**Cause.** The removed records came back, and the store's clock leapt to their time, having fallen back at the restart before. It is the cause of [full_disk_expires_saved_mail](full_disk_expires_saved_mail.md), with another trigger.

**Fix.** The same: the clock resumes only from its own record. If that record rots, the clock resumes from an earlier one, or from the last bundle in the log, and mail expires late.

**Test.** `a_removed_record_that_comes_back_ages_no_other` in `node/core/tests/node/clock.rs` rots every list of removals.

**Cost.** None of its own.
