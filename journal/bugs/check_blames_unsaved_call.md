# `harbor check` called a promise broken for a call that no node had seen

**Found by** a tester, which is a model, on real processes.

**How it showed.** A phone that was offline for good made a call, and the verdict was "Saved means durable: BROKEN". An alert that never came gave "Every promise held".

**Cause.** The checker required every call to be shown. That is right for our own trials, which end in a long calm, and a history can't show whether a call was saved.

**Fix.** For `harbor check` and `harbor report`, a call or an alert that nobody saw gives the verdict `unshown`, and is named first. The fault simulator, the demo and the tests still require every call.

**Tests.** `a_run_with_a_call_or_alert_that_waits_is_unfinished_until_its_end_and_then_names_it` in `harbor-check`, and the script.

**Cost.** An unshown call now exits with 0, as an unshown emergency does, unless `--max unshown=0` is given, which now counts calls.
