# Revoking an alerter left their old card's alerts

A tester, which is a model, found it. The fix for [a new card](new_card_revives_cancelled_alert.md) caused it. A stolen laptop's order stayed in force.

**Cause.** `revoke` voids only the key that the region file lists.

**Fix.** A plan that voids a listed alerter also forgets the former keys of that name.

**Test.** The script of this name in `checks/bugs`.
