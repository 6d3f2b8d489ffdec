# A reply that was cancelled offline still went

Found by a tester, which is a model.

**How it showed.** It reached the caller a minute after the gateway was back.

**Cause.** A letter's release was said once, and not at all with no link.

**Fix.** Letters use the stored releases that texts do. A restore releases none of the replies that it keeps back.

**Test.** `a_reply_that_is_cancelled_with_no_gateway_does_not_go` in `crates/resident/engine/tests/calls/replies.rs`.
