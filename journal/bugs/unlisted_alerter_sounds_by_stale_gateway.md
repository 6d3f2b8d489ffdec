# An unlisted alerter warned by way of a stale gateway

A tester, which is a model, found it. The fix for [a new card](new_card_revives_cancelled_alert.md) caused it. Her new alert spread from a gateway that had missed the plan.

**Cause.** Only the node that took an alert from an app checked the list.

**Fix.** The plan says when it left each alerter out. A node takes from its neighbours no warning that they began later. It keeps one that it had before the plan came, which may have been issued between signing and publishing.

**Test.** The script of this name in `checks/bugs`.

**Cost and what is left.** A holder who sets a false date can still do it, until the key is revoked.
