# An emergency text that went to a new dispatcher read as just written

Found by the tester `standby`, a model. It came with [passing such texts on](emergency_text_to_removed_dispatcher.md).

**How it showed.** A text that had waited 77 s was dated at the new plan, and stood behind later calls.

**Cause.** It was sent as a new message.

**Fix.** The new message has the first one's time of writing.

**Test.** The script, and the first test in `crates/resident/engine/tests/calls/desk_texts.rs`.

**Cost.** None. From a clock that is not confirmed it still has no date, and its age counts from the new plan.
