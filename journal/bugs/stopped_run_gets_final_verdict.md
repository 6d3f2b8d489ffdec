# A stopped run got a final verdict

**Found by** a tester, which is a model, on real processes.

**How it showed.** A run that was stopped while a call waited was `broken`, and one with a waiting alert or plan was `held`.

**Cause.** `judge_length` looked only at messages.

**Fix.** It also waits for calls, alerts and plans, as the run itself does.

**Tests.** `a_run_with_a_call_or_alert_that_waits_is_unfinished_until_its_end_and_then_names_it` in `harbor-check`, and the script.

**Cost.** None.
