# A backup from before the upgrade trusts a stolen node again

Found by the tester `plans`, a model.

**How it showed.** A node was revoked under 85cb530. The network was upgraded and signed again. From a backup older than the revocation, `sign` and `publish` exit with 0, and the stolen node's link comes up. Every backup that exists on the day of the upgrade is of this kind.

**Cause.** `common/region/src/plan/past.rs` compares `since` with the serial only where the node's plan is of format 3. A plan whose `since` is below the node's own `since` has missed a plan that nothing accounts for, and could be refused.

**Fix.** A plan whose account begins before that of the node's plan has missed a plan that no list covers, and is refused.

**Tests.** `a_backup_that_missed_a_plan_of_the_last_format_is_refused_after_the_upgrade` in `crates/operator/setup/tests/restored`. The script needs the program of 85cb530, so it is not among the checks.

**Still open.** Keys that an earlier release dropped are on no list. A desk or alerter among them can be listed again, and a node's can be brought back by a plan that overrules.
