# A repeat of an expired warning warned nobody

Found by `review`, a model that read the code.

**How it showed.** After one drill on a clock that was a day fast, the same short warning was issued twice, 70 s apart. The second command exited with 0, and did nothing.

**Cause.** An alert's date rose with each alert of its key, so one fast clock dated all later ones in the future. The engine took any alert dated after a minute ago for a command that was being repeated.

**Fix.** Dates rise only within a thread. A command is a repeat only if both the wall clock and the alert's age say under a minute, and the alert has not expired.

**Fix.** Reading on showed a worse case of the same habit. A command opens the app, issues, and then attaches, and the time for which the app had been closed was added to the new alert's age. A node took it for expired, and said "saved". An unsaved alert is now spared that time, as an unsaved text is.

**Test.** `a_fast_clock_dates_no_later_alert_and_shortens_no_cancellation` and `the_time_for_which_an_app_was_closed_ages_no_alert_that_it_issues_afterwards` in the client's `alert_threads.rs`, and the script.
