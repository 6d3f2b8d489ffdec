# A call sealed under an old plan could never be opened

Found by the testers `calls` and `operator`, models.

**How it showed.** After `replace-key`, a new dispatcher never got the call of an app that had been closed.

**Cause.** The app sealed the call before it had fetched the plan, and never again.

**Fix.** An app that attaches takes its gateway's plan before it seals or opens anything about calls (`engine/held.rs`). An unanswered call is sealed anew whenever the key for calls changes. Its id is now a hash of its caller's mailbox, nonce and words, so a desk that opens both envelopes shows one call.

**Test.** `one_that_no_dispatcher_can_open_is_sealed_anew_and_each_shows_it_once` and `an_app_that_was_closed_seals_its_call_under_its_gateways_plan` in `crates/resident/engine/tests/calls/plans.rs`.

**What was ruled out.** Naming the old id in the new envelope: that id was visible on the air, so anybody could have claimed it first and had the true call taken for a repeat.

**Cost.** A call that is made as the app attaches waits one more round trip, and up to 3 s for a large plan. An unanswered call that an earlier release sealed gets a new id, so a desk may show it twice.
