# `replace-key` from a backup silently drops every node and desk that was added since

Found by the tester `plans`, a model.

**How it showed.** This is the plain remedy for a lost laptop, with no thief and no `--overrule`. The network takes the plan, the newer node is cut off, and the only dispatcher is no dispatcher. `replace-key`, `publish` and `watch --once` all exit with 0.

**Cause.** `common/region/src/signed.rs` skips `keeps_nodes_of` for any new key, and `plan/past.rs` the rest. Both could be kept for `--overrule`.

**Fix.** A new key may drop nodes only if its plan overrules, or is of a format that kept no account. Otherwise nodes refuse it, and `publish` exits with 1.

**Tests.** `a_new_operators_key_drops_a_node_only_when_told_to` in `crates/operator/setup/tests/restored`, and the script.

**Cost.** Dropping a thief's node now takes `--overrule`. The script `fewer_nodes_crash` made its smaller plan by this very bug, and now passes that option. Its checks are the same.
