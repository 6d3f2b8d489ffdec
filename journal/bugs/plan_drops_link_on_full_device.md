# A new plan that found no room ended the app's link

Found by the tester `pocket`, a model.

**How it showed.** A full device with a third of its reserve left was attached in none of 20 looks after a larger plan was published.

**Cause.** The plan's write failed, which ended the link, and each attachment asked for the plan again.

**Fix.** The app runs such a plan from memory, and writes it once there is room for texts again. [An alert](alert_on_full_device.md) is treated alike.

**What was rejected.** Doing without the plan would seal calls to a dispatcher whom it has removed. Letting it spend more of the reserve would take an emergency's room.

**Tests.** `a_full_device_runs_a_new_plan_keeps_its_link_and_writes_the_plan_once_it_can` in the engine's `alerts/main.rs`, and the script.

**Cost.** An app that restarts while still full has its old plan until it attaches.
