# The remedy for a stale folder ends in an error if a key was renewed from it

Found by the tester `plans`, a model.

**How it showed.** The renewing plan is refused. After the copy, `sign` says to delete the key file, "and the node keeps its key". Then it fails: that key is retired, "take it off the list, or list the card of a new identity", which no node can do. The way out, `keys --renew`, is not named there, and the new key's file has been deleted by then.

**Cause.** `operator/setup/src/deployment/node_keys.rs` ignores `signed-here.plan`, whose retired keys `deployment.rs` then adds.

**Fix.** Where the plan that was signed here has retired the key that the copied plan has for a node, the node gets the key of the former. If that revoked it, `keys` makes a new one.

**Tests.** `the_mending_plan_keeps_a_key_that_a_refused_one_renewed` in `crates/operator/setup/tests/restored`, and the script.
