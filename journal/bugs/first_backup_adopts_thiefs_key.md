# `sign` still took a thief's node key, in a folder with no plan of its own

Found by the tester `second-look`, a model.

**How it showed.** A backup from before the first plan was restored, and given a thief's plan. `sign` took the thief's key for a node, and a later `--overrule` kept it. So it did in a new folder, after a `replace-key` that had warned of that node.

**Cause.** [The first fix](sign_adopts_thiefs_node_key.md) compared keys only with the folder's own plan.

**Fix.** Where no own plan has the node, a key file that differs also makes `sign` ask for `--keep`. With no own plan, `replace-key` leaves the spare's list of node keys in the folder, and `sign` asks for each that the list lacks.

**Tests.** `a_changed_key_that_only_a_key_file_or_the_spare_shows_is_not_signed_unasked` in `crates/operator/setup/tests/restored`, and the script.

**Cost.** After a lost folder, each node that was added since the spare was made must be named once.

**Left.** A folder with only the operator's key and a copied plan had nothing to compare it with, which was [fixed later](bare_key_adopts_thiefs_key.md).
