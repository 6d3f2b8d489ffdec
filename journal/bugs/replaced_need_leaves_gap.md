# The fourth replaced check-in left a gap

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** Ben saw "still on its way" for a request that Ana's app had replaced.

**Cause.** A message names at most three withdrawn runs.

**Fix.** When a receipt leaves replaced runs untold, the app sends a blank message, which names the next three.

**What failed.** The first fix put all the runs in the check-in. A tester showed that an app of 0.5.0 could not read that, and so got neither it nor the requests that it replaced (`new_check_in_lost_on_old_reader`).

**Cost.** One short message and a round trip for each three further runs. Their gaps stand until the sender's app has had that receipt.

**Tests.** `no_replaced_check_in_leaves_a_gap_however_many_there_are`, in `crates/resident/engine/tests/people`.
