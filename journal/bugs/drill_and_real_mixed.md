# A drill could cancel a real alert, or turn into one

Found by the testers `desk` and `phones`, which are models.

**How it showed.** A Cancel with the status Exercise ended an Actual alert. `alert send --update` of a drill, without `--test`, showed as a real alert.

**Cause.** Nothing compared a revision's status with its thread's.

**Fix.** The client refuses such an update, with the cause. CAP messages of different status are never of one incident.

**Test.** `a_drill_and_a_real_alert_never_take_each_others_place` in the client's `alert_threads.rs`, and `a_drill_ends_no_real_alert` in `alert/src/incident.rs`.

**Rejected.** Letting an update inherit the mark. Somebody who means a real warning would then issue a drill.
