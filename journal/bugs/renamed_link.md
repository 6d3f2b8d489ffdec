# A node lost the address of a link that its plan had

Found by the tester `operator`, a model, with `reload_forgets_links`, `reinstated_not_dialled` and `last_good_address`.

**How it showed.** A link went down for good when it was renamed, when a plan was copied in after one had been published, when its far end was reinstated, or when a second move was mistyped. Renaming a channel took both members' modems.

**Cause.** `node.toml` names links and channels as one plan had them. The node took the installed plan for that one, though another may be copied over it. It matched by name alone, and it kept no note of what had worked.

**Fix.** `sign` writes `for_plan`, and the node keeps a copy of that plan. `setup/fitting.rs` carries each entry over to the plan that runs: a link by its ends, and a channel by its modem's port, its name or its place.
What the plan has added or changed since is taken from the plan. `spare/worked` has the address at which each link last came up, noted only once the neighbour has proved its key.

Always dialling the plan's address too would be simpler. But an operator who sets another by hand, or leaves one out, means it.

**Tests.** `crates/node/daemon/tests/node/plans.rs`, and the four scripts.

**Cost.** One more copy of a plan in the data folder. The last good address is dialled even after it is taken out of `node.toml`, until another has worked.
