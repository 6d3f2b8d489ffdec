# An alert that had moved was silent

A tester, which is a model, found it. A resident put away its "Cancelled" card in the north, and heard nothing of its new words in the south.

**Cause.** One flag said that a version was read, whether as an end or as a warning.

**Fix.** The app also notes which of the two was read.

**Test.** `checks/bugs` has the script `moved_alert_is_silent`, which fails on 0.5.0. See also `an_alert_that_was_read_as_the_end_of_a_warning_is_news_where_it_has_moved` in the engine's `tests/alerts/colleagues.rs`.
