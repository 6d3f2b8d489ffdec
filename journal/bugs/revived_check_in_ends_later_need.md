# Cancelling one check-in destroyed a later request for insulin

**Found by** a tester, which is a model, on real processes.

**How it showed.** A saved request turned `replaced` by an older check-in, and its reader never got it.

**Cause.** A revived draft took the next number, and so counted as the later of the two.

**Fix.** A replaced draft [takes its number when a later message does](../check-ins.md#bringing-a-replaced-one-back), so it always comes back in its own place.

**Tests.** `a_check_in_that_was_replaced_as_a_draft_keeps_its_place_however_late_it_is_brought_back`, `whatever_is_replaced_or_cancelled_the_rest_is_shown_in_order`, and the script of this name.
