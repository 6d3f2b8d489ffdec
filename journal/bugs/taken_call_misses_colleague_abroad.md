# A taken call doesn't reach the next shift abroad

**Found by** a later tester, which is a model, on real processes.

**How it showed.** A call was taken at home and left open. The next dispatcher started in another county, and did not get it. Before [a fix for closed calls](closed_call_comes_as_new_abroad.md) he got it, but as new.

**Cause.** The keeper held back a taken call as it did a closed one, as it couldn't send him the marks.

**Fix.** His home's gateway sends him each open call of his desk with its marks, by [letters between her app and her home's gateway](../dispatchers-abroad.md).

**Tests.** The script of this name, and `a_shift_that_starts_abroad_has_the_marks_of_the_one_before` in the engine's `travels`. Both failed without the fix.
