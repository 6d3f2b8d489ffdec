# A county's two codes made a cancellation for one place end all

**Found by** a later tester, which is a model, on real processes.

**How it showed.** An order for "North Shore, South Shore" had its county's SAME and UGC codes. A Cancel for "North Shore" with the same two ended it everywhere.

**Cause.** [A fix for reworded cancellations](cap_whole_cancel_reworded_refused.md) took two codes for two zones, and then let them decide.

**Fix.** That was undone.

**Test.** The script of this name, which failed with that fix.

**Cost.** A Cancel that words its whole area otherwise needs `--everywhere`.
