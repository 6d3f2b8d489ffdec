# An erased call stayed in the database

Found by the tester `apps`, a model.

**How it showed.** A closed call was deleted, and its words, name and position were still in a live row of `app.db`.

**Cause.** Erasing changed only the history, and the client keeps each call for 14 days to hear its answers.

**Fix.** The client forgets each call that the history no longer has, at each erasure and at each start. Replies open without it.

**Test.** `an_erased_call_leaves_no_words_behind_and_a_reply_to_it_still_comes` in `crates/resident/engine/tests/calls/words.rs`.

**Cost.** A reply to an erased call didn't open once the key for calls had changed, until [a later fix](restored_caller_after_revocation.md).
