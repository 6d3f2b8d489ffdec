# A restore passed over `--trust-new-operator`

A lead of the tester `steward`, a model. It repeated on real processes.

**How it showed.** After a region was founded anew, `restore` with `--region` and `--trust-new-operator` exited with 0 and said nothing. The app had the old plan, and reached no gateway.

**Cause.** The plan was given to the empty folder, and the backup's then took its place, as the new one doesn't follow from it.

**Fix.** The command gives the plan again once the identity is there. If that is refused, it says that the backup's plan is kept. The restore has worked, so the exit code stays 0.

**Test.** `a_backup_from_before_a_region_was_founded_anew_follows_it_only_when_told_to` in `crates/harbor/tests/restored.rs`.
