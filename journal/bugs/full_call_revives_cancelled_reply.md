# A full call gave back cancelled replies

Found by a tester, which is a model.

**How it showed.** After 150 replies, a restored caller got 14 that were cancelled.

**Cause.** Cancellations shared the limit of 144 remarks.

**Fix.** Brief remarks have their own room, and stay in a row that is too long for its replies.

**Test.** `a_full_call_still_notes_a_cancellation` in `crates/resident/engine/tests/calls/replies.rs`.

**Cost.** A call can be up to 11 KB larger.
