# A start checks installed files against the plan that ran, and not the newer one in its store

Found by the tester `plans`, a model.

**How it showed.** `publish` confirms a revocation, and the gateway is stopped before it runs that (15 s, or 5 minutes with a retuning). Files from a stale folder are installed. It starts on them, the stolen node's link comes up, and no problem is listed.

**Cause.** `node/daemon/src/plans.rs` compares only with `spare/region.plan`. The stored plan is then dropped as stale, `node/spread/src/shelf/plans.rs`.

**Fix.** Once the store is open, the installed plan is checked against the plan in it. If it would undo that, the node opens again on its own copy, lists the refusal, and goes on to the stored plan. A reload had the same gap, and makes the same check.

**Tests.** `a_copied_plan_that_renews_the_nodes_own_key_is_held_and_no_stale_one_undoes_it` in `crates/node/daemon/tests/node/plans.rs`, and the script.

**What was weighed.** A second copy of the newest plan in `spare/` would save the reopening, but a crash between the store's sync and that write would lose a plan that `publish` had confirmed.
