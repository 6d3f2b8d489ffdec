# A node or app that took a stale plan with a new node can never take the mending plan

Found by the tester `plans`, a model.

**How it showed.** One node was added after the backup, and another from the backup. A shelter that missed the first takes the stale plan, and the rest refuse it. After the remedy the shelter refuses every plan with "node was moved, renamed or removed", and so does the app that published. `sign` said nothing, though it had both plans.

**Cause.** `common/region/src/signed.rs` allows no other node in a place, even where the plan has retired that node's key. `sign` checks `succeeds` only against the copied plan.

**Open.** `checks/bugs/operator/backup_adds_node_locks_out.py` shows it.
