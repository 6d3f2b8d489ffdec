# An older text answered "Are you safe?"

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** A text that Ben had written hours before her question arrived after it. The question counted as answered, and `family ask` sent a second.

**Cause.** Family compared the order of arrival.

**Fix.** An answer must also have been written after the question.

**Tests.** `an_older_text_does_not_answer_her_question`, in `crates/resident/engine/tests/people`.
