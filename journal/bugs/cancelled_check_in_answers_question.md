# A check-in that never left answered a question

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** Family no longer said that Ben was asking, though he had no answer.

**Cause.** Her latest check-in counted in any state.

**Fix.** Only one that is on its way or delivered counts.

**Tests.** `a_check_in_that_never_left_does_not_answer_his_question`, in `crates/resident/engine/tests/people`.
