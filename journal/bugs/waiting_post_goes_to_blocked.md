# A waiting post went to a member who had been blocked

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** Ana blocked Eve while her post waited for a gateway, and Eve got it.

**Cause.** As in [unsent_post_goes_to_removed_member](unsent_post_goes_to_removed_member.md).

**Fix.** A block cancels those copies too.

**Tests.** `a_copy_that_has_not_left_is_stopped_by_her_removal_her_block_or_a_removal_at_her_gateway`, in `crates/resident/engine/tests/people`.
