# A cancelled reply was sent

Found by the tester `calls`, a model.

**How it showed.** `cancel` of a waiting reply exited with 0, and the caller got it.

**Cause.** Cancelling looked only in the outbox, and a reply is a letter.

**Fix.** It drops the letter, and the colleagues' copies too unless a node had the reply.

**Test.** `a_reply_that_is_cancelled_while_it_waits_reaches_nobody_and_leaves_no_gap` in `crates/resident/engine/tests/calls/words.rs`.
