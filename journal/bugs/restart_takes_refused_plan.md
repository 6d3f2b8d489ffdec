# A plan that a reload refused was taken at the next restart

Found by the tester `tools`, a model.

**How it showed.** A plan from another branch of keys was copied to a node. SIGHUP refused it, and a restart ran it. The node then ignored every real plan, and listed no problem.

**Cause.** A start compared only serials.

**Fix.** A start and a reload make the same check. The node runs its own copy, and lists why. A plan that is refused as it spreads is listed too.

**Tests.** `a_plan_that_a_reload_would_refuse_is_not_taken_at_a_restart`, and the script.
