# One plan from a fast clock kept expired alerts in force

**Found by** a tester, which is a model, on real processes.

**How it showed.** An operator once signed with a clock that was a year fast. From then on every alert doubted its date by a year, and sounded days after its end wherever a node had been off.

**Cause.** A plan's date shows an alerter that her clock may be slow, and serials never fall. Readers applied that doubt whatever their own clocks read.

**Fix.** The doubt counts only where the gateway's clock has reached the later date. A clock that has not sides with the alert's own.

**Tests.** `a_plan_that_a_fast_clock_has_dated_keeps_no_expired_alert_in_force`, and the script.

**Cost.** If an alerter's clock is slow, and a reader and his gateway are both slow by a smaller amount, he relies on the nodes' count of the alert's age.
