# One shore's order was lost after a cut

A tester, which is a model, found it. Each of two alerters opened the update for their own shore, and one order was then shown as cancelled.

**Cause.** Both updates took the warning's one thread, where only one version holds.

**Fix.** An app whose update has been displaced by a sibling issues it in a new thread, and signs the sibling again to point there.

**Test.** The script of this name in `checks/bugs`, and `files_for_two_parts_of_a_warning_both_hold_though_they_were_opened_across_a_cut` in the engine's `tests/alerts/colleagues.rs`.

**Cost and what is left.** The app of the alerter whose version lost must run. Until it does, that part has the wrong word.

That fix has since given way to [one rule that every reader applies](../incidents-by-readers.md), which needs no alerter's app to run.
