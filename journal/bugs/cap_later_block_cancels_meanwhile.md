# An update's later block cancelled the warning there meanwhile

**Found by** a tester, which is a model, as a lead from the code. A test then showed it.

**How it showed.** An update told the north to leave now, and the south from nine o'clock. Until then the south was told that its warning was cancelled.

**Cause.** Nodes whose block had yet to take effect counted as left out of the update.

**Fix.** They count as waiting for its words, and keep the earlier alert until the file is issued again, or that alert or the update ends.

**Tests.** `those_whose_part_of_an_update_takes_effect_later_keep_their_warning_until_it_is_issued`, which failed without the fix.

**Cost.** None.
