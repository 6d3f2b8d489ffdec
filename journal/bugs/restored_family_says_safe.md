# Family showed a backup's "I'm safe" as current

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** Ben's request for insulin had gone to the lost phone, and the restored one called him safe.

**Cause.** Family ignored restores.

**Fix.** A restore marks each row, until a check-in comes that was written after it. The upgrade marks the rows of an app that was restored before.

A plain "I'm safe" would then have cleared the mark with his request still lost (`restore_then_safe_hides_need`). So his app repeats such requests just before his next check-in.

**Tests.** `a_row_from_a_backup_says_so_until_he_checks_in` and `his_next_check_in_repeats_a_need_that_her_restore_lost_but_none_from_his_own_backup`, in `crates/resident/engine/tests/people`.
