# Nobody saw an alert whose issuer's slow clock was put right while it waited

Found by [the fault simulator](../fault-simulator.md), in trial 99001952, and traced by a model.

**How it showed.** A laptop whose clock had lost 54 years issued an alert with no gateway in reach. Its clock was put right, and it attached two minutes later. Every reader took the alert for expired.

**Cause.** At a gateway, the app moved a waiting alert's date by the lag that its clock had then. What counts is the lag when the alert was issued. The two differ whenever a device sets its clock as it joins a network.

**Fix.** The app also asks what the last gateway and the plan had shown. A date that is before either is impossible, so the alert is dated by its age. Otherwise any lag that the last gateway saw, and that has since gone, is added to the date, as far as the age allows. Neither counts if the new gateway shows that clock to have been fast.

**What was rejected.** Dating every waiting alert by its age, [as before](slow_offline_update_is_born_expired.md). One that lay in a closed app for days would sound after its end.

**What is left.** An alert with an impossible date sounds however long its app was then closed. And a clock that lost less than the time since the last gateway, and is put right, gives the same readings as a right clock on a device that slept. That alert keeps its date, and ends that much early.

**Cures that were weighed, and not built.** Giving such an alert its earliest possible date, and a doubt for the rest, would label a live order as perhaps expired in the commoner story, where the app was closed for a minute. Doubting every alert that waited in a closed app would sound stale orders under right clocks. A second reader, which is a model, showed that the two stories can be told apart: by a laptop's clock since its boot, and otherwise by asking the alerter. Each would take about 150 lines.

**Tests.** `an_alert_sounds_although_its_slow_clock_was_put_right_while_it_waited` plays the trial. The three tests on `date_after_correction` in the client's `alert_threads.rs` show each rule, and the last guards against what was rejected.
