# A former alerter's alert sounds at a node that was wiped

**Found by** a later tester, which is a model, on real processes. It is open.

**How it showed.** An alerter who had been left out of a plan warned through a gateway that had missed that plan. The alert sounded at a node that had had the plan in time, and had since lost its data folder. A clock that is an hour fast does the same.

**Cause.** [The fix for alerts from before a plan's publishing](alert_before_publish_is_stranded.md) goes by when each node first had the plan. That is one reading of its clock, and is kept only in its store.

**Why that fix stays.** The older bug lost a true order in plain use. This one takes a former alerter who warns, a stale gateway and a further fault, and a revocation ends it.

**What is left to try.** Keep the time beside the second folder too, and correct it when the node's clock is shown to be wrong.

**Test.** The script of this name, which is expected to fail.
