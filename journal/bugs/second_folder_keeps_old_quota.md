# The second folder ignored a raised quota

**Found by** a tester, which is a model, in 0.5.0.

**How it showed.** After a plan had raised `storage_mib`, a photo got no copy and was lost with the data folder.

**Cause.** The folder read the quota once, at the start.

**Fix.** Each of the node's letters says the quota. The folder may also take as much as the store, where it had a quarter.

**Test.** `the_second_folder_goes_by_the_nodes_present_quota` in `crates/node/core/tests/node/mirrors/second_copies.rs`, and the script of this name.

**Cost.** A full node with no mirror takes up to twice `storage_mib`, but never its disk's last 32 MiB.
