# A corrupt photo stayed on its sender's share

**Found by** a tester, which is a model, in 0.5.0.

**How it showed.** After one byte of her photo rotted, her texts were refused for quota until the node restarted.

**Cause.** The node had to read a record to learn whose account to lower, and a corrupt record has no length.

**Fix.** Memory says whom each record is charged to, and every account is counted again in any turn in which a record is lost.

**Test.** `a_corrupt_photo_no_longer_counts_against_its_sender` in `crates/node/core/tests/node/mirrors/accounts.rs`, and the script of this name.

**Cost.** Each of a node's residents' own bundles takes 8 bytes more of memory.
