# Two slow clocks had a live text called expired or missing

**Found by** a reviewer, which is a model. A sender and her gateway were slow together.

**Cause.** The app believed two clocks that agreed, although its gateway told it of a neighbour's later one.

**Fix.** While a neighbour's clock is later, a text that may reveal a gap has a date that is marked as disputed, which costs up to 4 bytes. That date, and a leap of both clocks, only label a message overdue. With no such neighbour it is still open. Blocks don't use the mark, as one fast neighbour would then unfold texts from a block. Those need bundles to say whether their age is whole, which was not tried.

**Test.** `a_gap_is_only_overdue_by_the_date_of_a_slow_sender_whose_gateway_has_a_neighbour_with_the_time` and `two_slow_clocks_that_a_neighbour_disputed_expire_nothing_when_they_are_put_right`.
