# `replace-key` from a backup silently drops every node and desk that was added since

Found by the tester `plans`, a model.

**How it showed.** This is the plain remedy for a lost laptop, with no thief and no `--overrule`. The network takes the plan, the newer node is cut off, and the only dispatcher is no dispatcher. `replace-key`, `publish` and `watch --once` all exit with 0.

**Cause.** `common/region/src/signed.rs` skips `keeps_nodes_of` for any new key, and `plan/past.rs` the rest. Both could be kept for `--overrule`.

**Open.** `checks/bugs/operator/replace_key_from_backup_drops_node.py` shows it.
