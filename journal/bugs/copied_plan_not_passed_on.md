# A copied plan that renews the node's own key goes no further

Found by the tester `plans`, a model.

**How it showed.** Published, it spreads. Copied to that node and reloaded, it is refused in the log, with no problem listed. After a restart it is listed, and still not passed on.

**Cause.** `node/daemon/src/setup.rs` fails the reload, and `plans.rs` sets the plan aside. Neither offers it to the spread.

**Open.** `checks/bugs/operator/copied_plan_not_passed_on.py` shows it.
