# A CAP warning never sounded if a device that was over a week slow opened it

Also `cap_offline_slow_update_outlives_file`. Found by the tester `third-look`, a model. The fix for `cap_offline_slow_outlives_file` brought the first back.

**How it showed.** A laptop that was 8 days slow opened a file with 3 hours left while its gateway was down, and residents got no alert. On one that was 5 hours slow, an Update with an hour left lasted nearly six.

**Cause.** The app kept only that a waiting alert had a fixed end, and so left it as it was. But that end was not always the file's. A lifetime is cut to 7 days, counted from the slow clock, and a revision's date moves up to its earlier version's.

**Fix.** The app keeps the file's `sent` and `expires` with the alert. At a gateway it signs it again with the file's end, dated at `sent`, or 7 days before the end if that is later, and never after that gateway's clock or its own. The same applies as it issues at a gateway.

**What was rejected.** Counting what is left from the gateway's clock, or from the earlier version's date. Either may be fast, and the alert's age would then end it early.

**Tests.** Both scripts, and `a_file_keeps_its_end_on_a_device_that_is_slower_than_an_alert_can_last`, `an_update_that_a_slow_device_opens_with_no_gateway_ends_when_it_says` and `a_fast_gateway_takes_nothing_off_a_file_that_waited_for_it` in the engine's `cap_clocks.rs`. The last guards against what was rejected.

**Cost.** The app's record of such an alert has about 17 more bytes.

**What that left.** A warning was issued at 13:00, and a device that was then 5 hours slow opened an Update of 11:00. It ended at 16:00, and its file at 14:00, as its date moved up past the earlier version's and took its end along.
[Its lifetime now starts apart from its date](cap_fast_offline_ends_early.md), which `an_update_that_was_sent_before_its_warning_was_issued_ends_when_it_says` shows.
