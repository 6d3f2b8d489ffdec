# A reply that waited in a backup of the last release went unasked

Found by the tester `desks`, a model.

**How it showed.** A backup of 0.3.0 had a waiting reply. This release restored it, and delivered the reply.

**Cause.** Withholding and cancelling went by a list of replies that 0.3.0 did not write.

**Fix.** Both also look through the letters for those that have a label.

**Test.** `a_reply_that_waited_in_an_earlier_releases_backup_is_withheld` in `crates/resident/engine/tests/calls/handovers.rs`.

**Cost.** Nothing ties such a reply to its copies for colleagues, so they still see it.
