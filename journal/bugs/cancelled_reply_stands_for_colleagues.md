# A cancelled reply looked sent to colleagues

Found by a tester, which is a model.

**How it showed.** The caller never got it, and a colleague saw an ordinary reply.

**Cause.** No desk read the remark that cancels one.

**Fix.** Each reply is told with its fate, and again when that changes. See [the design](../replies-from-the-value.md).

**Test.** `colleagues_see_that_a_reply_was_cancelled_or_has_expired` in `crates/resident/engine/tests/calls/replies.rs`.
