# A copied plan kept a node from starting

Found by the tester `operator`, a model.

**How it showed.** A plan without one of the node's links was copied in and reloaded. At the next start the node stopped with "has no link named".

**Cause.** An unknown name in `node.toml` was an error whenever the installed plan was the one that ran, though the file was written for an earlier one.

**Fix.** It is an error only under [the plan that the file was written for](renamed_link.md). A copied plan that gives the node a key which it doesn't have yet no longer stops it either: it runs its own copy, as it would had that plan been published.

**Tests.** `a_link_and_a_channel_keep_their_settings_through_a_renaming_and_a_removal`, and the script.
