# Cancelling one shore by hand barred an update for the other

**Found by** a later tester, which is a model, on real processes.

**How it showed.** The south's alert was cancelled by hand. An earlier update for both shores was then refused, so the north never got it.

**Cause.** [The fix for older updates](cap_update_undoes_later_cancel_by_hand.md) refused the whole file.

**Fix.** Only the cancelled area is left out, and the alerter is told so.

**Tests.** The script of this name.

**Cost.** None.
