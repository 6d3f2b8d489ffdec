# An update came into force after its all-clear

A tester, which is a model, found it. A colleague opened an update that a Cancel had named, and it sounded.

**Cause.** A cancellation kept the warning's source, so no other app learnt of the Cancel.

**Fix.** It carries the Cancel's own source, with the names of what it has ended. The first try dropped what the ended message had replaced, which two tests of restored alerters caught.

**Test.** `checks/bugs` has the script `cap_update_after_colleagues_cancel`, which fails on 0.5.0. See also `a_colleague_issues_no_file_that_a_cancellation_has_ended` in the engine's `tests/alerts/colleagues.rs`.

**Cost and what is left.** It takes about 12 bytes more. A Cancel that only narrows an alert still leaves colleagues no word of itself.

That fix has since given way to [one rule that every reader applies](../incidents-by-readers.md), which needs no alerter's app to run.
