# An update that a slow device issued with no gateway was expired on arrival

Found by the tester `third-look`, a model. 85cb530 fails too.

**How it showed.** A laptop that was 5 hours slow updated an alert of two hours before, for one hour, while its gateway was down. Residents got the update expired, and so lost the warning.

**Cause.** A revision is dated after its earlier version, whose date came from the gateway. The app took any date ahead of its own clock for a gateway's, and did not date it again.

**Fix.** The app keeps how far it moved the date, and judges by the date that its clock gave.

**What was rejected.** Dating each waiting alert by the gateway's time less its age. The age leaves out time for which the app was closed, so a rightly dated alert would last too long.

**Tests.** The script, and `an_update_that_a_slow_device_issues_with_no_gateway_is_dated_anew_although_it_follows_a_later_date` in the client's `alert_threads.rs`.

**Cost.** A few bytes in the app's record of such an alert.
