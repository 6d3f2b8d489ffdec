# Three emergencies for dead neighbours spent an hour's duty

**Found by** a tester, which is a model, on real processes.

**How it showed.** On a channel with 1% duty and `burst = 3`, three short emergencies used 91% of the allowance. A text for a live neighbour then had no duty.

**Cause.** The planned losses alone set how many misses take a neighbour down, which was about 46. Each try sends the whole frame.

**Fix.** Misses beyond the least eight may cost only an eighth of the allowance.

**Tests.** `emergencies_for_dead_neighbours_leave_duty_for_a_live_one_where_losses_come_in_runs` in `harbor-radio`, which failed without the fix, and the script.

**What failed.** Nothing else was tried.

**Cost.** On such a channel, a long run of losses can take a live neighbour down until the next probe.

**What is left.** A neighbour that hidden senders may be jamming keeps its patience, as those tries are mostly short requests.
