# A copied plan that renews the node's own key goes no further

Found by the tester `plans`, a model.

**How it showed.** Published, it spreads. Copied to that node and reloaded, it is refused in the log, with no problem listed. After a restart it is listed, and still not passed on.

**Cause.** `node/daemon/src/setup.rs` fails the reload, and `plans.rs` sets the plan aside. Neither offers it to the spread.

**Fix.** At a reload or a start, such a plan is listed as a problem and offered to the spread, as if it had been published.

**Tests.** `a_copied_plan_that_renews_the_nodes_own_key_is_held_and_no_stale_one_undoes_it` in `crates/node/daemon/tests/node/plans.rs`, and the script.
