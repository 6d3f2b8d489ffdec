# A text that was submitted again had no copy where it waited

**Found by** a tester, which is a model, in 0.5.0.

**How it showed.** It waited at a relay for a window. Its origin was destroyed, the relay was wiped 75 s later, and the text was lost.

**Cause.** It travels as a repair, and repairs got no copy in the queue for a window or the radio.

**Fix.** Whatever waits gets a copy, whatever its standing. That now goes for an origin's own repairs too.

**Test.** `a_text_that_was_submitted_again_has_a_copy_where_it_waits_for_a_window` in `crates/node/core/tests/node/mirrors/second_copies.rs`, and the script of this name.

[The design](../second-copies.md) has the options and costs.
