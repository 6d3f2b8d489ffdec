# A node that was off never hears of a new link that it is to dial

Found by the tester `plans`, a model.

**How it showed.** A farm's hub is revoked, and the farm gets a link to the town, with the farm as end `a`. The town has the farm's address and never calls, and neither lists a problem.

**Cause.** `node/daemon/src/links/courier.rs` calls only on links that it dials, or that were once up before it moved.

**Fix.** The end that is dialled also calls on the other, at its address in the plan, while their link has never been up. It does so only with a `node.toml` that follows the plan, as another may be for a different network.

**Tests.** `a_node_takes_the_plan_to_a_neighbour_that_has_not_heard_of_their_link` in `crates/node/daemon/tests/node/plans.rs`, and the script.

**Cost.** One attempt to connect every 15 s for each such link.
