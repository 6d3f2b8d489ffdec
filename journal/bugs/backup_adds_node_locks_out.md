# A node or app that took a stale plan with a new node can never take the mending plan

Found by the tester `plans`, a model.

**How it showed.** One node was added after the backup, and another from the backup. A shelter that missed the first takes the stale plan, and the rest refuse it. After the remedy the shelter refuses every plan with "node was moved, renamed or removed", and so does the app that published. `sign` said nothing, though it had both plans.

**Cause.** `common/region/src/signed.rs` allows no other node in a place, even where the plan has retired that node's key. `sign` checks `succeeds` only against the copied plan.

**Fix.** A node or app lets a place pass to another node if the new plan has retired the key that it knew there. A node that had another place in the plan that was signed here gets a new key, so the mending plan retires its first. `sign` still moves no node of the folder's latest plan.

**Tests.** `the_mending_plan_is_taken_where_a_refused_one_gave_a_number_to_another_node` in `crates/operator/setup/tests/restored`, and the script.

**Cost.** That node needs its new files, and a card that was made with it as home meanwhile names the other node.
