# A warning that awaited a later block ended with another shore's

**Found by** a later tester, which is a model, on real processes.

**How it showed.** The south was told of a cancellation when the north's block expired.

**Cause.** [The first fix for later blocks](cap_later_block_cancels_meanwhile.md) kept the old words only until the update's first part ended.

**Fix.** They stay until the awaited block ends, or their own time is up.

**Tests.** The script of this name.

**Cost.** None.
