# A copy of a running app sent a cancelled text

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** A folder that was copied during a run and laid back after it did not open as a backup.

**Cause.** The mark was renamed only at a start.

**Fix.** It is also renamed after each cancel, and when the app stops.

**Cost.** Two synced writes at each stop and each cancel.

**Left.** A copy from a run that was then killed, with nothing cancelled since, is still not noticed.

**Tests.** `a_copy_of_a_running_app_that_is_laid_back_sends_nothing_that_was_cancelled_since`, in the desktop's `copies.rs`, and the script of this name.
