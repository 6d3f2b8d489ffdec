# A plan with fewer nodes made others panic

Found by the tester `tools`, a model.

**How it showed.** After `replace-key` from a plan that lacked the newest node, each node that held that one's health report stopped with "index out of bounds".

**Cause.** The board of reports kept its entries through a new plan, and indexed the plan's nodes by them.

**Fix.** It forgets those that the plan lacks.

**Tests.** `a_new_operators_key_may_drop_a_node_whose_health_others_hold`, and the script, which passes `--overrule` since [replace_key_from_backup_drops_node](replace_key_from_backup_drops_node.md).
