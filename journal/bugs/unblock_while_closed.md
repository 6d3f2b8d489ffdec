# What was written in a block was shown after it

With `blocked_texts_come_back`.

**Found by** the testers `clients` and `record`, both models.

**How it showed.** Ana blocked Ben and closed her app. She later unblocked him before it had reached a gateway, and then saw all that he had written meanwhile.

**Cause.** A block's ends were in the steady time, which leaps over a closed spell only when a gateway next bears it out. So the whole spell counted as after the unblock. A block that was set in that way began too early,
and took what was written before it.

**Fix.** The ends are in the [utmost time](slow_sender_after_unblock.md), which follows the wall clock while the app is closed. Time that the wall clock turns out to have lost counts as after the unblock.

**Test.** `a_block_lasts_from_when_it_is_set_to_when_it_is_lifted_with_no_gateway_in_reach`, in the client's `blocks.rs`.
