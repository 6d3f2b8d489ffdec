# A former alerter's alert sounds at a node that was wiped

**Found by** a later tester, which is a model, on real processes. One case is open.

**How it showed.** An alerter who had been left out of a plan warned through a gateway that had missed that plan. The alert sounded at a node that had had the plan in time, and had since lost its data folder. A clock that is an hour fast does the same.

**Cause.** [The fix for alerts from before a plan's publishing](alert_before_publish_is_stranded.md) goes by when each node first had the plan. That is one reading of its clock, and is kept only in its store.

**Why that fix stays.** The older bug lost a true order in plain use. This one takes a former alerter who warns, a stale gateway and a further fault, and a revocation ends it.

**Fix.** The time is also in the copy of the alerts beside the second folder. In the run in which the plan came, the node dates that moment again after each step of its clock, and compares an alert's whole age with the time since, which needs no wall clock. It also records how far it was ahead of its neighbours. After a restart their time counts if the node's clock has gone back to before its own record, or if the alert's whole age agrees.

**The same mistake elsewhere.** A wiped node read its own copy of a true warning before it had a time for the plan, and so refused one from between signing and publishing. Its own copies are now barred by nothing.

**Tests.** `a_wiped_node_knows_when_it_heard_that_an_alerter_had_left`, `a_fast_clock_lets_no_former_alerter_warn` and the end of `a_node_takes_a_warning_that_was_begun_before_it_heard_that_its_alerter_had_left`, in the stack's `tests/bulletins/alerts.rs`. All failed without the fix, as did the script.

**What failed.** The neighbours' time alone left out a node whose neighbours are radios, as those don't tell their clocks to one that is ahead. Trusting that time with no second witness would lose a true order beside a slow neighbour, which `a_slow_neighbour_costs_no_warning_from_before_its_alerter_left` forbids.

The script then passed on a busy machine and failed on a quicker one. A plan that was published within a second of its signing seemed to have come before it, as a node reads its clock to the second, and the copy was then taken for an earlier departure's. A copy may now be as early as two sound clocks can differ, which `a_copy_counts_though_the_nodes_clock_was_a_second_behind_the_signers` tests.

**What is left.** A node that was fast and has restarted still takes the warning if it had no neighbour's time in the earlier run, or if it was put right and more time has passed than it was fast by. It then has the same readings as a node that was right. The script with `FAST=1` shows the first, as it cuts the link before that has come up, and passes with a pause of 8 s there. `known_issue_a_former_alerter_cannot_warn_at_a_fast_node_that_was_put_right_in_a_long_outage` shows the second.

**Cost.** A new kind of record, for a node that was ahead of its neighbours.
