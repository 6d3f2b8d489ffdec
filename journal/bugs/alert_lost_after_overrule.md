# An alert didn't come back once its alerter was listed again

Found by the tester `steward`, a model.

**How it showed.** A thief's plan removed the alerter, so nodes dropped its evacuation alert. After `replace-key --overrule` the alerter's app showed it as current, but no node had it.

**Cause.** An app offered its alerts only as it attached, and after a refusal.

**Fix.** It also offers them with each new plan. It may have missed the one that removed it, so it doesn't ask whether the list has changed.

**Tests.** `an_alert_is_offered_again_with_each_new_plan` in the client's `alerts.rs`, and the script.
