# A plain `sign` made a thief's node key the operator's own

A lead that the models who wrote the product had left.

**How it showed.** A thief with the operator's key renewed a node's. The operator copied the network's plan in, as for a stale folder, and signed. `sign` took the thief's key in silence and set the real one aside. A later `replace-key --overrule` went back to that plan, so the thief's node was trusted and the real one locked out.

**Cause.** The region file shows every node, desk and alerter that is signed, but not the nodes' keys. Those came from the latest plan, whoever had signed it.

**Fix.** `sign` refuses a key that differs from the one in the folder's own last plan, unless the folder has its file or `--keep` names the node. No file can tell the operator's renewal from a thief's, so only they can.

**Tests.** `a_key_that_a_copied_plan_has_changed_is_not_signed_unasked` in `crates/operator/setup/tests/restored`, and the script. Two tests there and `stolen_key_returns` now pass `--keep`. That script had accepted any refusal that named the node, and now goes on to try both keys.

**Rejected.** Signing, and keeping the earlier plan as the folder's own. After an honest restore, `--overrule` would then go back to the backup for ever.

**Cost.** After a restore, each node that was renewed or reinstated since must be named once. A node that only the copied plan has is vouched for by adding it to the region file.
