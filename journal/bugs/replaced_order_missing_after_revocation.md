# A revocation could not bring an order back

A tester, which is a model, found it. The fix for [a cancelled alert that sounded](cancelled_alert_sounds_after_cut.md) caused it. A gateway that was cut off again had only the thief's cancellation.

**Cause.** A replaced version no longer spread at all.

**Fix.** Links and sticks carry it, after the version that holds.

**Test.** The script of this name in `checks/bugs`.

**Cost and what is left.** The air keeps no order, so a node with only a radio gets the order once it hears a neighbour after the revocation.
