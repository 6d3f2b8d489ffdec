# A revocation could not bring an order back

A tester, which is a model, found it. The fix for [a cancelled alert that sounded](cancelled_alert_sounds_after_cut.md) caused it. A gateway that was cut off again had only the thief's cancellation.

**Cause.** A replaced version no longer spread at all.

**Fix.** Links and sticks carry it, after the version that holds.

**Test.** The script of this name in `checks/bugs`.

**By radio.** The air keeps no order, so there it goes on request, in a lull, and marked as replaced. A node keeps it back until it has what replaced it. That costs its airtime after a fade, and 6 bytes in each summary. A node of 0.5.0 can't read those symbols. The test is `a_radio_node_that_first_heard_of_an_order_after_a_thief_cancelled_it_has_it_when_he_is_revoked`.
