# A caller could erase an open call

Found by the tester `desk`, a model.

**How it showed.** **Clear messages** and **Delete** erased it, and the panel then showed an older call's "Closed".

**Cause.** A delivered message counted as settled.

**Fix.** A call stays until it is closed, or for 72 h. After that a caller whom no desk ever answered in person can still remove their words.

**Test.** `a_caller_sees_the_call_that_is_open_and_cannot_erase_it` in `crates/resident/engine/tests/calls/words.rs`.
