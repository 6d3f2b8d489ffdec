# An alert raised no event on a device whose clock was fast

**Found** by the fault simulator, once its apps had device clocks (`--with clocks`, seed 43000023 and five more of the first 210).

**How it showed.** On a device that was four days fast, the client kept a new alert as "may have expired", and gave no event for it. The page lists alerts without that event, so it showed them.
But the engine gives a write the room of an emergency only if it has such an event, so on a full device this alert ranked as upkeep. That last effect was read, and not played.

**Cause.** The event came only for an alert that was surely current.

**Fix.** It comes for any that is in force.

**Test.** `a_device_that_is_days_fast_is_told_of_an_alert`, in the fault tests' `harsh.rs`.

**Cost.** None.
