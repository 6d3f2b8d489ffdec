# A read from a hung card stopped its node

**Found by** a model, as what [the fix for hung writes](hung_card_unlisted.md) had left.

**How it showed.** With reads of one file hanging, no emergency passed the node, and it could not start.

**Cause.** Reads ran on the node's loop.

**Fix.** `daemon/src/data/reader.rs`. What is in the page cache is read on the spot, with `RWF_NOWAIT`. The rest is read on another thread, and fails after 1.5 s, or 0.1 s while another read is overdue. The record is then
tried again like any unreadable one, and a read that was only slow has filled the cache by then. A start gives each file 10 s and 1 s a megabyte, and then runs without a store until all the files answer.

**Rejected.** Reading round the block, as for an error. A hang says nothing of which bytes are bad.

**Tests.** The script of this name, and the test in `reader.rs`. `bad_block_at_origin` and `export_skips_unreadable` now also fail the read from the cache, or their faults would never be reached.

**Cost.** A read that misses the cache, and any on tmpfs, is copied once and passes between two threads.
