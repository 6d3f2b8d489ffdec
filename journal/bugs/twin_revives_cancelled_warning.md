# A late twin revived a cancelled warning

A tester, which is a model, found it. Two alerters opened one file across a cut, and one cancelled it before the link returned.

**Cause.** A revision went only to the twins that were known then.

**Fix.** A reader's app hides a twin of an alert that an alerter has since revised. That alone failed the script, as a reader beyond the cut never had the cancelled words. So the alerter's app also cancels a twin when it comes.

**Test.** The script of this name in `checks/bugs`, and `a_twin_that_comes_after_the_cancellation_does_not_sound` in the engine's `tests/alerts/colleagues.rs`.

That fix has since given way to [one rule that every reader applies](../incidents-by-readers.md), which needs no alerter's app to run.
