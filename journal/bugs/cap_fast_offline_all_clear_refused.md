# A fast device with no gateway refused a CAP all-clear for its own alert

Found by a model, as a lead. It has been shown in the engine's tests only.

**How it showed.** A device is a day fast, and so was a gateway that it once attached to. At a gateway whose clock is right, it issues a CAP warning with 3 hours left. Reopened with no gateway, it shows that alert as expired. It refuses an all-clear as "expired", and a Cancel as lifting nothing. Cancelling the alert by hand still works.

**Cause.** The first gateway's agreement makes the clock `Faith::Confirmed`. A later gateway that is behind doesn't undo that, as it has probably lost power. The app keeps a gateway's time for alerts only while it runs, so after a restart `standing_for` has the confirmed clock alone, and that ends the alert.

**What doesn't show it.** If no gateway has agreed with the fast clock, the alert stays in force and the all-clear goes: `a_fast_device_with_no_gateway_issues_an_all_clear_for_a_short_warning`.

**Fix.** For a CAP file, an alert of the app's own is in force unless its age has ended it, or it had expired at [a time that has surely passed](cap_fast_offline_ends_early.md). The same mistake made an Update begin a second thread beside its warning, on a device whose right clock was set ahead while the app was closed.

**What was rejected.** Ending no alert by a confirmed clock while the last gateway disagreed with it. That misses the clock that is set ahead, and would keep stale alerts in force for every reader whose last gateway was slow.

**Tests.** `a_fast_device_that_a_fast_gateway_once_bore_out_issues_an_all_clear_with_no_gateway` and the one after it, in the engine's `cap_clocks.rs`.

**Cost.** With no gateway, a file may cancel an alert that has expired since the file was sent. The device still lists its own alert as expired until it reaches a gateway.
