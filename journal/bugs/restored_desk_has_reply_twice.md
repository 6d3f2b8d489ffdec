# A restored desk had a reply twice

Found by a tester, which is a model.

**How it showed.** One line said that it may not have been sent, and another that it was.

**Cause.** The restore forgot the waiting reply's nonce.

**Fix.** The line keeps it, and the call's copy fills that line. See [the design](../replies-from-the-value.md).

**Test.** `a_reply_that_waited_in_a_desks_backup_has_one_line` in `crates/resident/engine/tests/calls/replies.rs`.
