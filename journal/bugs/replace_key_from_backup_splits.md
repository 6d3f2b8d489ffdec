# After a refused `replace-key` from a backup, the remedy fails, and whoever took the refused plan can never follow again

Found by the tester `plans`, a model.

**How it showed.** A backup lacks a revocation. Its `replace-key --spare` plan is taken by a shelter that also missed the revocation, and refused by the rest. The remedy's `sign` fails with "the plan was not signed by operator.key". A second `replace-key` makes another branch of handovers, which the shelter refuses for good, as "damaged, or not signed by this region's operator". The app that published the first holds that branch too.

**Cause.** `operator/setup/src/deployment.rs` takes the succession from the copied plan alone, and ignores the further handovers of `signed-here.plan`, although those continue it, and the folder holds their key.

**Fix.** Every command takes the folder's plan with any further handovers of `signed-here.plan`, so the mending plan continues both lines.

**Tests.** `the_mending_plan_keeps_the_handovers_of_a_refused_one` in `crates/operator/setup/tests/restored`, and the script.

**Two lines of handovers.** If the network had also had a handover since the backup, the lines had forked, and whoever took the refused plan could never follow. A holder now also takes a line in which the key that it awaits has signed a later handover,
as that key could as well have extended the holder's own line. `replace-key` makes such a line when it has both keys: the network's signer hands to the branch's, which hands back. Until then the folder keeps the refused plan as `branch.plan`, and `sign` says what is needed.
With `--overrule` the folder's own key is not used for that, as the thief may have it. `two_lines_of_handovers_are_joined_by_the_keys_that_each_awaits` shows it. Joining uses up two or more of a region's 100 handovers.
