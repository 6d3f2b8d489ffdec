# The remedy for a stale folder ends in an error if a key was renewed from it

Found by the tester `plans`, a model.

**How it showed.** The renewing plan is refused. After the copy, `sign` says to delete the key file, "and the node keeps its key". Then it fails: that key is retired, "take it off the list, or list the card of a new identity", which no node can do. The way out, `keys --renew`, is not named there, and the new key's file has been deleted by then.

**Cause.** `operator/setup/src/deployment/node_keys.rs` ignores `signed-here.plan`, whose retired keys `deployment.rs` then adds.

**Open.** `checks/bugs/operator/renew_from_backup_remedy_fails.py` shows it.
