# A mirror with a hung disk deleted the last copy

**Found by** a tester, which is a model, in 0.5.0.

**How it showed.** A mirror took a text over in a cut, and handed it to its ward when the link returned, all within one sync. The ward was destroyed, and the text was never shown. Trial 103100184 showed it first.

**Cause.** The mirror deleted its copy once the new record's mark was durable, though that record had gone back to the ward.

**Fix.** A ward's return ends every such exchange, and the copy stays. While IP reaches a ward that doesn't answer, a copy goes only if its record is still there. The ward is told of each removal.

**Test.** `a_mirror_whose_sync_spans_its_wards_return_keeps_its_copy` in `crates/node/core/tests/node/mirrors/second_copies.rs`, the saved trials 103100184 and `mirror_hung`, and the script of this name.

**Cost.** The text may be sent twice.
