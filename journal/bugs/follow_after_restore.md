# After a restore, `follow --after` skipped new emergencies

**Found by** the testers `clients` and `reports`, both models.

**How it showed.** A folder was lost and restored. A script went on from the last revision that it had seen, and printed nothing for a new emergency.

**Cause.** Revisions went back to the backup's, so the same numbers were given out twice.

**Fix.** A copy that takes over skips a random number of revisions, from 2^24 to about 2^36, and notes where its own begin. A revision that it has not reached must be another copy's, and is read as that beginning. So two restores of one backup are told apart too, and with no clock.

**Test.** `a_revision_of_any_other_copy_misses_nothing_that_comes_after_a_restore`, in `crates/resident/engine/src/store/backup.rs`.

**Cost.** A column in version 6 of the database. Revisions may need more than 32 bits.
