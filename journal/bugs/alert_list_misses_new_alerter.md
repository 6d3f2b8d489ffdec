# The first list after a new alerter was empty

Found by the tester `calls`, a model.

**How it showed.** `alert list` printed nothing and exited with 0, while a warning was in force.

**Cause.** The app dropped the alert as it didn't yet know the key, and the command stopped waiting when the plan came, before the alerts came again.

**Fix.** A node sends its alerts again behind each plan, and the app counts as caught up only when it has no more plan to ask for.

**Test.** The script.
