# A saved post still went to a key that was blocked and then replaced

**Found** by a tester, which is a model, in a fix that had not been released.

**How it showed.** The thief read a post that was waiting at the gateway.

**Cause.** The fix of [group_goes_to_replaced_key](group_goes_to_replaced_key.md) stood in the branch for keys that are not blocked.

**Fix.** Its copies are cancelled whatever its trust.

**Tests.** The script of this name.
