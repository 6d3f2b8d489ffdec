# A fresh move withholds a call that has waited for days

**Found by** a later tester, which is a model, on real processes.

**How it showed.** A call had waited four days for a gateway, in a region that keeps calls for 14. **Move to a safer app** withheld it, and said so.

**Cause.** [The fix for old moves](taken_call_returns_with_old_move.md) went by the call's age, and not by the backup's.

**Fix.** A move's backup has its date, in a memo. A waiting call is withheld only if both it and the backup are over 72 hours old. A move that 0.5.0 made has no date, and goes by the call's age alone.

**Tests.** The script of this name, and `only_an_old_move_withholds_a_call_that_has_waited_for_days` in the engine's `calls`. Both failed without the fix.
