# One CAP file made two alerts

A tester, which is a model, found it. Two alerters opened one file at once. A resident had it twice, and a cancellation ended only one.

**Cause.** Each began a thread, and nothing joined them.

**Fix.** Threads with the same file, words and area are twins. A reader's app shows one, and an alerter who revises one revises the others.

**Test.** `a_file_that_two_alerters_open_at_once_is_one_alert` in the engine's `tests/alerts/colleagues.rs`.

**Cost and what is left.** Both still take air, and an alerter's own list has both.
