# An alert that was dated anew sounded twice

Found by [the fault simulator](../fault-simulator.md), which a model ran with wrong clocks.

**How it showed.** A gateway with a slow disk spread an alert before it had said "saved". The alerter's app then met a gateway whose clock was ahead of its own, and residents were alerted again with the same words.

**Cause.** An app that proves slow signs its unsaved alerts again with a later date. It can't know that one has spread, and readers took the second signing for an update.

**Fix.** A reader who has the warning in force takes the same warning, with the same age and a later date, in silence. One who took the first for expired is still told, and a repeat that the alerter sends later has another age.

**Rejected.** Not signing again what a node has been offered. That node may have lost it, and the slow date would then expire it everywhere.

**Tests.** `an_alert_that_is_only_dated_anew_sounds_no_second_time` in the client's `alert_threads.rs`, and the trials 44001148 and 44001197 of `the_trials_that_once_stranded_mail_pass`.

**Limit.** An age falls short by the time for which a node on its way was off. If the two signings so differ by 30 s or more, the reader is told twice, which is the safer mistake. [The signer now says so itself](../whole-ages.md), which ended that.
