# A fault trial settles only after more than a day

**Open. No fix has been tried yet,** and the trial has not been traced.

**Found** earlier, by the random fault tests.

**How it shows.** At 85cb530, trials 21051351 and 21096015 settled only after 27 and 50 hours. The first is still late: at 33bd507a it settles after 46 hours, as the receipt for message 71 comes late. Nothing is lost.

**The second** now settles in 12.5 hours, and is among the saved trials in `tests/stranded`. No change was aimed at it, so its cause may only have been dodged.

**Cause.** Unknown.

**Test.** `known_issue_a_trial_settles_only_after_more_than_a_day` in the fault tests' `stranded.rs` plays `tests/late/21051351`. It fails on anything worse than lateness, and only prints a pass, since any change to the protocol moves a trial's history.
