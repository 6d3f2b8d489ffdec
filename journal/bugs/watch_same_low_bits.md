# The watch took one plan in 65,536 for another

Found by the tester `tools`, a model.

**How it showed.** A revocation was signed 65,536 s after the running plan and had reached no node, and `watch --once` said that all was well.

**Cause.** A health report has 16 bits of the serial, and the watch compared only those, even for gateways whose answers have it whole.

**Fix.** If any gateway that answers runs another plan with the same low bits, the bits prove nothing, and only a node that has itself given the whole serial counts as having the plan.

**What is left.** A node that can't be asked is still misjudged if it alone is behind by an exact multiple of 65,536 s. Two more bytes in every report on the air would close that, and were not tried.

**Test.** `a_plan_whose_serial_ends_like_the_running_ones_is_not_taken_to_have_come` in `harbor-dashboard`, and the script.

**Cost.** None.

**What is still open** is shown by the script `watch_one_node_same_low_bits`.
