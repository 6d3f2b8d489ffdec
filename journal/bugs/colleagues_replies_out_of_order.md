# Two colleagues' replies were shown the wrong way round

Found by the tester `desks`, a model.

**How it showed.** A gateway died with "Stay where you are". A colleague who had read that wrote "Change of plan: leave now". The caller got his with no gap, and hers below it later.

**Cause.** A reply listed only its own dispatcher's unconfirmed ones.

**Fix.** It also lists colleagues' replies to that caller, up to eight of the last three days, and the caller knows a reply by its nonce alone.

**Test.** `a_reply_holds_the_place_of_a_colleagues_that_it_overtakes` in `crates/resident/engine/tests/calls/handovers.rs`.

**Cost.** Up to 32 bytes more in a reply. A restored caller sees a gap for each listed reply that she has lost. Replies from different desks are not ordered, as neither sees the other's.
