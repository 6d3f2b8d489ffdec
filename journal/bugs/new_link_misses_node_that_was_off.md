# A node that was off never hears of a new link that it is to dial

Found by the tester `plans`, a model.

**How it showed.** A farm's hub is revoked, and the farm gets a link to the town, with the farm as end `a`. The town has the farm's address and never calls, and neither lists a problem.

**Cause.** `node/daemon/src/links/courier.rs` calls only on links that it dials, or that were once up before it moved.

**Open.** `checks/bugs/operator/new_link_misses_node_that_was_off.py` shows it.
