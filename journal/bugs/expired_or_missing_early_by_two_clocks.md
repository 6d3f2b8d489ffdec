# Two slow clocks had a live text called expired or missing

**Found by** a reviewer, which is a model. A sender and her gateway were slow together.

**Cause.** The app believed two clocks that agreed, although its gateway told it of a neighbour's later one.

**Fix.** While a neighbour's clock is later, a text that may reveal a gap has a date that is marked as disputed, which costs up to 4 bytes. That date, and a leap of both clocks, only label a message overdue. With no such neighbour it is still open. Blocks don't use the mark, as one fast neighbour would then unfold texts from a block. Those need bundles to say whether their age is whole, which was not tried.

**Test.** `a_gap_is_only_overdue_by_the_date_of_a_slow_sender_whose_gateway_has_a_neighbour_with_the_time` and `two_slow_clocks_that_a_neighbour_disputed_expire_nothing_when_they_are_put_right`.

**What a whole age would cure.** A flag on each bundle, which any restart clears, would show a slow sender's date to be wrong where no node on the way had restarted. That would also serve [blocks](blocked_text_held_up.md), and label [a radio text that lay on a relay](radio_text_from_block_not_folded.md). It changes the store, each carrier's format and every radio frame's length, and was not built.
It would not end the fault. Let one node on the way restart. In one story it was off for a day, and the clocks are right. In the other it was off for a second, and the sender, her gateway and that node were a day slow until then. The reader gets the same date, age and flag.
