# A restart put a county's own text behind a neighbour's backlog again

**Found by** a tester, which is a model, on real processes.

**How it showed.** After a restart or a new plan, a first text waited behind deferred ones, with a third of the allowance unspent.

**Cause.** The first version of [that fix](neighbours_backlog_stops_own_texts.md) kept its knowledge in memory.

**Fix.** The station now judges by the text's due time alone, and keeps nothing.

**Tests.** `a_text_takes_the_duty_that_a_deferred_backlog_has_left` restarts the radio, and the script does too.

**What failed.** Nothing else was tried.

**Cost.** None is known.
