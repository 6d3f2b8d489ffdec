# A revocation split a caller's row

Found by the tester `calls`, a model.

**How it showed.** After any dispatcher was revoked, a caller's added words were an unrelated row.

**Cause.** A row goes by the caller's ticket, which changes with the key for calls.

**Fix.** Words that follow a call from the same mailbox go in that call's row.

**Test.** `words_join_their_call_after_a_revocation` in `crates/resident/engine/tests/calls/plans.rs`.
