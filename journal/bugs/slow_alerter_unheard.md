# A resident never sees an alert in one trial with wrong clocks

Found by [the fault simulator](../fault-simulator.md#narrower-excuses-and-harsher-faults), which a model ran. **It is open and untraced, and no fix has been tried,** for lack of time.

**How it showed.** `harbor faults --with clocks --seed 43000253 --count 1` ends with "resident-0 never saw the alert alert-2". Shrunk, it needs one wrong clock: the alerter's, which is four days slow. Their gateway dies, their app restarts, they issue the alert, and three minutes later they reach another gateway. The fault may be the lab's, as no trial runs the app's engine.

**Test.** `known_issue_everyone_sees_the_alert_of_an_alerter_who_is_days_slow` plays the saved trial.
