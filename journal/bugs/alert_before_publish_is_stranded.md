# An alert from between signing and publishing missed some nodes

**Found by** a tester, which is a model, on real processes.

**How it showed.** A plan gave an alerter a new card. Before it was published she issued an order with the old one. A node that got the plan first refused the order for good.

**Cause.** [An earlier fix](unlisted_alerter_sounds_by_stale_gateway.md) took the plan's date for the moment at which she had left.

**Fix.** Each node notes when it first had a plan that left her out, in a new record, and refuses only a warning that began after both times.

**Tests.** `a_node_takes_a_warning_that_was_begun_before_it_heard_that_its_alerter_had_left`, and the script.

**Cost.** A node that had itself missed the plan when a former alerter warned through a stale gateway takes that warning too. A revocation still voids it everywhere.
