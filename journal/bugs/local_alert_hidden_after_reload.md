# A reload hid a visitor's alert

Found by the tester `phones`, a model.

**How it showed.** With no gateway in reach, a reload turned an unread alert for the shelter into "Not for your area".

**Cause.** The engine kept the last gateway only in memory.

**Fix.** The client decides whose an alert is, from the stored note of where its resident last attached.

**Test.** `a_visitors_alert_is_still_theirs_after_a_restart_with_no_gateway` in the client's `alert_threads.rs`.
