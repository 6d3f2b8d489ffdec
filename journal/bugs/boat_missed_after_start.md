# A text missed a boat's first round

**Found by** a model that wrote none of the product. A text that a boat would bring at 45 s came by satellite at 89 s.

**Cause.** The guess was that the nodes start in the middle of a window, and it was wrong. They start 10 s before the plan's zero. The calendar repeats backwards there, for the sake of clocks that are wrong, so it held a call at -15 s which the link had "missed". The link then counted as down until its first real call.

**Fix.** Once the clock has passed the plan's zero, no call before it counts. The text now arrives at 45.3 s.

**Test.** `a_text_takes_a_boat_on_its_first_round_and_not_a_later_satellite`.
