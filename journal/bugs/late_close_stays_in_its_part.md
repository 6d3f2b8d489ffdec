# A close that had waited for days never went round

**Found by** a later tester, which is a model, on real processes.

**How it showed.** The neighbour was dark for four days after a close. The desk in the county's other part then kept the call as new.

**Cause.** Only calls of the last 72 hours went round, even if a change was still owed.

**Fix.** Whatever the other gateway needs goes round.

**Tests.** The script of this name.

**Cost.** None.
