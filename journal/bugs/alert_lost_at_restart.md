# A new alerter's confirmed alert was gone after a restart

Found by the tester `calls`, a model.

**How it showed.** The operator published a plan with a new alerter, who warned at once. `alert send` exited with 0, the gateway restarted, and no resident saw the warning.

**Cause.** At its start a node checked each stored alert against the plan that it ran, and deleted those that this didn't vouch for. Only afterwards did it catch up with the newer plan in its store.

**Fix.** Such records are judged after the node has caught up (`Shelf::begin`). An alert is confirmed only when every record before it is durable too, as it is only as safe as the plan that names its key.

**Test.** `a_new_alerters_alert_is_kept` in `crates/node/stack/tests/bulletins/durable.rs`.

**Cost.** A store that has no room for a plan's record confirms no alert until it has. The alert still spreads.
