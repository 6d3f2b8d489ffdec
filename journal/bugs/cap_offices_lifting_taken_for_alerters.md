# An office's lifting was taken for an alerter's cancellation

**Found by** a later tester, which is a model, on real processes.

**How it showed.** An alerter had once edited the south's alert. One file dropped the south, and the next file's order for it was left out.

**Cause.** [The fix for older updates](cap_update_undoes_later_cancel_by_hand.md) went by a record that a file's cancellation inherits from an earlier change by hand.

**Fix.** A cancellation that tells of a later file is not an alerter's own.

**Tests.** The script of this name.

**Cost.** None.
