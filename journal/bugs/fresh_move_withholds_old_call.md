# A fresh move withholds a call that has waited for days

**Found by** a later tester, which is a model, on real processes. It is open.

**How it showed.** A call had waited four days for a gateway, in a region that keeps calls for 14. **Move to a safer app** withheld it, and said so.

**Cause.** [The fix for old moves](taken_call_returns_with_old_move.md) goes by the call's age, and not by the backup's.

**What is left to try.** Go by the backup's age.

**Test.** The script of this name, which is expected to fail.
