# A call without a name was shown with it

With `restored_caller_named`.

Found by the testers `calls` and `desk`, models.

**How it showed.** A dispatcher who had missed the withdrawal of a name showed it, as did any desk after the caller's restore. A named call also named the row, and so the caller's other calls.

**Cause.** A call left out a name that the desks were thought to have, even an empty one. All of an app's calls shared one row.

**Fix.** A call without a name always says so, and such calls have a row of their own. Words that follow one never carry a name.

**Test.** `a_call_without_a_name_gets_none_from_an_old_enrolment_or_from_other_calls` in `crates/resident/engine/tests/calls/words.rs`. `a_restored_caller_is_not_named_by_what_she_has_forgotten` in `crates/resident/engine/tests/calls/restores.rs`.

**Cost.** One byte. A caller who calls both ways has two rows. A dispatcher who reads the app's records can still tell that they are one app's.
