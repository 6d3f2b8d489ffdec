# A refused update left a lifted shore warned

**Found by** a later tester, which is a model, on real processes.

**How it showed.** The south was cancelled by hand. An earlier update that dropped the north was refused whole.

**Cause.** [The fix for older updates](cap_update_undoes_later_cancel_by_hand.md) refused before it knew what the file would end.

**Fix.** The file is refused only if it has nothing else to do.

**Tests.** The script of this name.

**Cost.** None.
