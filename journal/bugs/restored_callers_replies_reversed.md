# A restored caller read the withdrawn advice last

Found by a tester, which is a model.

**How it showed.** A reply that waited at the gateway stood above the earlier one that the desk gave back.

**Cause.** Her lines were in the order of arrival.

**Fix.** They go by date, and by the order that a desk lists. See [the design](../replies-from-the-value.md).

**Test.** `a_restored_caller_reads_all_in_order` in `crates/resident/engine/tests/calls/replies.rs`.
