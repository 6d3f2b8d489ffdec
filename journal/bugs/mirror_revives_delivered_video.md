# A mirror revived a delivered video

**Found by** a tester, which is a model, in 0.5.0.

**How it showed.** After two power cuts a gateway held a delivered video again, and refused its sender's texts for her share.

**Cause.** It is [the cancelled text's](cancelled_text_handed_back.md).

**Fix.** The release is remembered. What a mirror hands back is also charged to its sender only once her app claims it, or the node restarts.

**Test.** `a_mirror_that_was_off_hands_back_only_what_was_not_released` in `crates/node/core/tests/node/mirrors/accounts.rs`, and the script of this name.
