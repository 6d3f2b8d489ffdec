# The watch took one plan in 65,536 for another

Found by the tester `tools`, a model.

**How it showed.** A revocation was signed 65,536 s after the running plan and had reached no node, and `watch --once` said that all was well.

**Cause.** A health report has 16 bits of the serial, and the watch compared only those, even for gateways whose answers have it whole.

**Fix.** If any gateway that answers runs another plan with the same low bits, the bits prove nothing, and only a node that has itself given the whole serial counts as having the plan.

**Second fix.** That left `watch_one_node_same_low_bits`: a node that can't be asked was still misjudged if it alone was behind. A report now has 32 bits of the serial, and the first fix is gone.
A hash in 16 bits would only have moved the same chance elsewhere.

**Test.** `a_plan_whose_serial_ends_like_the_running_ones_is_not_taken_to_have_come` in `harbor-dashboard`, and both scripts.

**Cost.** Version 3 of a report, which is two bytes longer. Where a channel's share sets the pace, reports come up to 8% less often.
