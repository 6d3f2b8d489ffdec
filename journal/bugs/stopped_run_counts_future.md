# A stopped run counted calls and alerts that were never made

**Found by** a tester, which is a model, on real processes.

**How it showed.** Calls and alerts that were due after the stop counted as never shown.

**Cause.** Each figure had to leave them out for itself, and only the curves did.

**Fix.** The checker drops them once, where it drops such messages.

**Tests.** `a_stopped_run_counts_no_call_or_alert_that_was_due_later` in `harbor-check`, and the script.

**Cost.** None.
