# A colleague's old reply looked new

Found by a tester, which is a model.

**How it showed.** The next shift saw "A boat is on its way" dated now, below "No boat has come".

**Cause.** The event for a colleague's reply had no nonce, rank or date, so its line was appended.

**Fix.** A reply's line is a function of its call's remarks. See [the design](../replies-from-the-value.md).

**Test.** `the_next_shift_reads_a_reply_where_and_when_it_was_written` in `crates/resident/engine/tests/calls/replies.rs`.
