# A warning with no expiry took another area's, which had passed

Found by the tester `sirens`, a model. No release had it.

**How it showed.** An update said "has ended" for the south, and "Leave now" for the north with no `expires`. The north's warning was cancelled.

**Cause.** Once each block had its own expiry, a translation with none outlived its original. The first cure gave every such block the latest expiry of the file.

**Fix.** Only a language that has no `expires` anywhere inherits one, and only from blocks that share a node with it.

**Test.** The script, and `harbor/tests/alerts.rs` for the translation.
