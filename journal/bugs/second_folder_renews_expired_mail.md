# The second folder gave expired mail a new life

**Found by** CI, in a fix that had not been released.

**How it showed.** After 144 hours with restarts, a small gateway was still 74% full of mail that should have expired.

**Cause.** The folder's clock began again at each start. Mail that expired before the node and its folder had compared tables was handed back without its earlier age. In 0.5.0 the folder held too little for that to fill a store.

**Fix.** The folder keeps its clock on disk, as the store does.

**Test.** `a_second_folders_copies_age_through_its_restarts` in `crates/node/core/tests/node/mirrors/second_copies.rs`. The script `restarts_stop_ageing` also passed once without the fix, so the cause of its failure was only read.
