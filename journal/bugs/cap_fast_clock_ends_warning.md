# An alerter's wrong clock shortened, cancelled or revived a CAP file's warning

Also `cap_slow_clock_issues_expired`. Found by the tester `pocket`, a model.

**How it showed.** On a laptop that was an hour fast, an Update with 45 minutes left was taken for expired, and only cancelled the warning. On one that was three hours slow, an expired tsunami warning sounded.

**Cause.** The lifetime was counted from the device's clock. The alert was then dated by the later of that and the gateway's, and its age ends it too.

**Fix.** The lifetime counts from the earlier of the two clocks, or from the file's `sent` if that lies between them, and the alert has that same date. So it expires when the file says, whichever clock is right, and its age can't end it sooner.
The command warns if the later clock says that it has expired.

**What was rejected.** Trusting the gateway. The app can't tell its own slow clock from a gateway's fast one, which would then cancel warnings in the same way.

**Tests.** `an_alert_expires_when_its_file_says_whichever_clock_is_wrong` in the engine's `cap_clocks.rs`, and both scripts.

**Cost.** The alert shows the earlier clock's time of issue. For a device with no gateway in reach, see `cap_fast_offline_update_cancels` and `cap_offline_week_slow_never_sounds`.
