# The fourth replaced check-in left a gap

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** Ben saw "still on its way" for a request that Ana's app had replaced.

**Cause.** A message names at most three withdrawn runs.

**Fix.** The check-in that replaces them names as many as it has room for.

**Cost.** About 6 bytes for each further run. An app of 0.5.0 can't read a check-in that has any.

**Tests.** `no_replaced_check_in_leaves_a_gap_however_many_there_are`, in `crates/resident/engine/tests/people`.
