# `replace-key` from a backup, without `--overrule`, empties the list of retired keys, and a revoked dispatcher reads calls again

Found by the tester `plans`, a model.

**How it showed.** A dispatcher is listed and revoked after the backup. `replace-key --spare` from the backup is taken, though it lacks their retired key. A region file that still lists them is then signed and taken, and their app shows a new call. Every command exits with 0. If the two plans are published within 15 s, `publish` says that the gateway has the second, which it then doesn't take up.

**Cause.** `common/region/src/plan/past.rs`: `_ if has_new_key => true` skips the check that nothing retired was lost.

**Fix.** A plan with a new operator's key owes the same account of retired keys as any other, unless it overrules.

**Tests.** `a_new_operators_key_forgets_no_desk_that_was_listed_or_revoked_since` in `crates/operator/setup/tests/restored`, and the script.

**Cost.** Undoing a thief's additions now takes `--overrule` too.

**Not looked into.** Whether a plan that follows another within 15 s can still be confirmed and not taken up. This sequence no longer gets that far.
