# A cancellation exited with 0 and reached nobody

Also `restored_alerter_cancel_lost`. Found by the tester `calls`, a model.

**How it showed.** After an alert on a fast clock, or a restore from before an update, `alert cancel` succeeded, and residents still saw the alert as current.

**Cause.** A cancellation was kept for as long as its signer reckoned that the alert had left. With a wrong date, or a forgotten extension, that was nothing, so the first node took it for expired.

**Fix.** Every update and cancellation is kept for a week, which no version of its thread can outlast. Nodes give apps each alert's age, so an expired update is not taken for new. The command first hears the gateway's alerts, and fails if a later version stands in place of its own.

**Test.** `a_fast_clock_dates_no_later_alert_and_shortens_no_cancellation` in the client's `alert_threads.rs`, and both scripts.

**Rejected.** Signing again when the app hears of a longer version. A node that has the cancellation never hands that version on. Lengthening the cancellation at the nodes needs a new record, and misses those that never had the alert.

**Cost.** After a revision, each channel carries a summary about every 20 minutes for a week, where it did so for the alert's lifetime. The packet that hands an app an alert has changed.
