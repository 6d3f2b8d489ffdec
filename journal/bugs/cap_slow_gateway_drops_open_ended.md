# A slow gateway made a CAP file with no end expire early

Found by the tester `standby`, a model.

**How it showed.** With the alerter's gateway three days slow, a notice with no `expires` that was sent 25 hours before was expired at every other gateway.

**Cause.** Its 24 hours counted from the earliest possible time. That suits only an end that the file gives.

**Fix.** Such a part is dated like an alert that is typed in, and its age ends it. If the later clock says that the file is over a week old, it keeps the earlier date, and the command says that the clocks differ.

**Tests.** `a_file_with_no_end_lasts_a_day_from_its_issue_at_a_slow_gateway` in the engine's `cap_clocks.rs`, and the script.

**Cost.** None.
