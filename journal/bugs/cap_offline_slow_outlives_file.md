# A CAP file outlasted its end by a slow laptop's lag

Found by the tester `handset`, a model. 85cb530 passes.

**How it showed.** A laptop that was five hours slow opened an expired file while its gateway was down. Once that was back, the alert was current for four more hours.

**Cause.** An app that proves slow signs its waiting alerts again with a later date and the same lifetime. A CAP alert's lifetime had been worked out from the slow date, so its end moved.

**Fix.** The app notes that such an alert has a fixed end, and leaves it as it is. One from a file with no `expires` is still dated anew.

**Tests.** The script, and `a_file_that_a_slow_device_opens_with_no_gateway_still_ends_when_it_says` in the engine's `cap_clocks.rs`.

**Cost.** Residents see the slow time of issue. The app's record of such an alert has one more byte. `cap_offline_week_slow_never_sounds` has since replaced this fix.
