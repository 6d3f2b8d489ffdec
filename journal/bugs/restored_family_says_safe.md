# Family showed a backup's "I'm safe" as current

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** Ben's request for insulin had gone to the lost phone, and the restored one called him safe.

**Cause.** Family ignored restores.

**Fix.** A restore marks each row, until a check-in comes that was written after it. The upgrade marks the rows of an app that was restored before.

**Left.** His app does not repeat a request that the lost phone confirmed.

**Tests.** `a_row_from_a_backup_says_so_until_he_checks_in`, in `crates/resident/engine/tests/people`.
