# `replace-key` from a backup, without `--overrule`, empties the list of retired keys, and a revoked dispatcher reads calls again

Found by the tester `plans`, a model.

**How it showed.** A dispatcher is listed and revoked after the backup. `replace-key --spare` from the backup is taken, though it lacks their retired key. A region file that still lists them is then signed and taken, and their app shows a new call. Every command exits with 0. If the two plans are published within 15 s, `publish` says that the gateway has the second, which it then doesn't take up.

**Cause.** `common/region/src/plan/past.rs`: `_ if has_new_key => true` skips the check that nothing retired was lost.

**Open.** `checks/bugs/operator/replace_key_forgets_revoked_desk.py` shows it.
