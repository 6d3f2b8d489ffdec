# A closed call comes as new to a dispatcher who has been abroad before

**Found by** a later tester, which is a model, on real processes.

**How it showed.** A copy of a call left for the host where he had last worked. A colleague then closed the call at home, and he later got it as new.

**Cause.** The keeper looked at the marks only as the copy left.

**Fix.** The gateway notes whom it has sent a copy abroad, and sends him the call at each change, by [letters between her app and her home's gateway](../dispatchers-abroad.md).

**Tests.** The script of this name, and `a_shift_that_starts_abroad_has_the_marks_of_the_one_before` in the engine's `travels`. Both failed without the fix.
