# Two all-clears revived a warning

A tester, which is a model, found it. Each of two alerters lifted a warning from their own shore across a cut, and it came back on one.

**Cause.** Each signed the warning for the other's shore, and a Cancel was applied to a thread only once.

**Fix.** A Cancel is applied again to a colleague's version, unless that was made with no file.

**Test.** The script of this name in `checks/bugs`, and `files_for_two_parts_of_a_warning_both_hold_though_they_were_opened_across_a_cut` in the engine's `tests/alerts/colleagues.rs`.

**Cost and what is left.** The app of the alerter whose version lost must run. Until it does, that part has the wrong word.

That fix has since given way to [one rule that every reader applies](../incidents-by-readers.md), which needs no alerter's app to run.
