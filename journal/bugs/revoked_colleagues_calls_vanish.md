# What a revoked dispatcher had shared never opened

Found by the tester `calls`, a model.

**How it showed.** Maria shared a call with Tom, who was off, and was then revoked. He never saw it.

**Cause.** A shared call was sealed between the two dispatchers' keys, and only a listed dispatcher is heard.

**Fix.** It is sealed with the call's own secret, as a call needs no word for it but its caller's. Her marks are still not heard. A call that she had taken is put back by those who have it, and its caller's app sends it again.

**Test.** `what_a_dispatcher_shared_reaches_her_colleague_after_she_is_revoked` and `a_call_that_a_revoked_dispatcher_had_taken_is_new_again` in `crates/resident/engine/tests/calls/plans.rs`.

**Cost.** A node can see which call a shared one is. A call whose close only she knew of is new again.
