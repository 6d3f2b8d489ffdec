# A fast device with no gateway refuses a CAP all-clear for its own alert

**Open.** Found by a model, as a lead. It has been shown in the engine's tests only.

**How it shows.** A device is a day fast, and so was a gateway that it once attached to. At a gateway whose clock is right, it issues a CAP warning with 3 hours left. Reopened with no gateway, it shows that alert as expired. It refuses an all-clear as "expired", and a Cancel as lifting nothing. Cancelling the alert by hand still works.

**Cause.** The first gateway's agreement makes the clock `Faith::Confirmed`. A later gateway that is behind doesn't undo that, as it has probably lost power. The app keeps a gateway's time for alerts only while it runs, so after a restart `standing_for` has the confirmed clock alone, and that ends the alert.

**What doesn't show it.** If no gateway has agreed with the fast clock, the alert stays in force and the all-clear goes: `a_fast_device_with_no_gateway_issues_an_all_clear_for_a_short_warning`.

**Test.** `known_issue_a_fast_device_that_a_fast_gateway_once_bore_out_issues_an_all_clear_with_no_gateway`, in the engine's `alerts.rs`.

**Not tried.** No fix has been tried. One would be to end no alert by a confirmed clock while the last gateway, which the clock's record keeps, disagreed with it.
