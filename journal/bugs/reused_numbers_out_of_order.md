# After an untold restore, two new messages swapped places

**Found by** the tester `second-look`, a model, in the fix of [forgotten_text_overtaken](forgotten_text_overtaken.md). No release has it.

**How it showed.** An emergency overtook the text before it, and stayed above it. Both had numbers that a forgotten life had used.

**Cause.** Such a message now opens at once, where it used to wait until it was sealed anew. It took the next position, and held no place.

**Fix.** Each is a [seam](forgotten_text_stands_below.md), so one with a lower number that is no newer goes in above it.

**Left.** A line that has gone in above a seam has no room of its own, so of three that come in reverse order, the first stands below the second: `known_issue_three_texts_that_use_numbers_again_keep_their_order_though_they_come_in_reverse`.

**Tests.** `texts_that_use_numbers_again_keep_their_order_below_those_of_earlier_lives` in the client's `untold.rs`, and the script of this name.
