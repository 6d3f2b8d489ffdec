# A second update cancelled the warning that awaited a later block

**Found by** a later tester, which is a model, on real processes.

**How it showed.** The south's block was still for later in a second update, and the south was then told of a cancellation.

**Cause.** The first update was no longer awaited, and so counted as having replaced the warning there.

**Fix.** No update counts at a node to which it has brought no words, while a later one is awaited there.

**Tests.** The script of this name.

**Cost.** None.
