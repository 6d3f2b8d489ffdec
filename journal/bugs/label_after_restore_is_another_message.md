# An erased label was answered with another message

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** After a restore, a repeated send was answered with a text to someone else.

**Cause.** A backup lacked SQLite's counter of ids, so those of cleared lines were given out again.

**Fix.** A backup has the counter. For older ones, an erased label is only ever answered with a vacant line.

**Tests.** `an_erased_label_is_a_vacant_line_after_a_restore_too`, in `crates/resident/engine/tests/people`.
