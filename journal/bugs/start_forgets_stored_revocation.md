# A start checks installed files against the plan that ran, and not the newer one in its store

Found by the tester `plans`, a model.

**How it showed.** `publish` confirms a revocation, and the gateway is stopped before it runs that (15 s, or 5 minutes with a retuning). Files from a stale folder are installed. It starts on them, the stolen node's link comes up, and no problem is listed.

**Cause.** `node/daemon/src/plans.rs` compares only with `spare/region.plan`. The stored plan is then dropped as stale, `node/spread/src/shelf/plans.rs`.

**Open.** `checks/bugs/operator/start_forgets_stored_revocation.py` shows it.
