# Undo erased a colleague's take

Found by the tester `desk`, a model.

**How it showed.** After "Taken twice", Undo put the call back for both. A stale **Open again** or **Take over** dialog overrode a later mark.

**Cause.** A call counted as this dispatcher's own if they were among its holders, and a take-over replaced whatever was there by then.

**Fix.** Putting back a call that two hold withdraws only one's own mark, and closing it needs a take-over. The page says which marks it had shown, and no later one is taken over. **Open again** replaces only a close.

**Test.** `of_two_who_took_a_call_one_steps_back_without_changing_the_others_take` and `a_question_that_has_stood_open_does_not_override_a_later_mark` in `crates/resident/engine/tests/calls/words.rs`.
