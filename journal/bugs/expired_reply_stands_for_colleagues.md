# An expired reply looked sent to colleagues

Found by a tester, which is a model.

**How it showed.** Its author saw it as expired, and a colleague as sent.

**Cause.** Expiry was no part of the call.

**Fix.** Its author's app adds a remark. See [the design](../replies-from-the-value.md).

**Test.** `colleagues_see_that_a_reply_was_cancelled_or_has_expired` in `crates/resident/engine/tests/calls/replies.rs`.

**Left.** Colleagues hear of it only once that app runs.
