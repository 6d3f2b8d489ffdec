# The planner failed a sound network for a short cut

It was known from earlier work, by a model.

**How it showed.** For three sites of 150 people, `plan --hours 1` said that 5 texts must wait for the fiber. With 2 hours the same network had a p99 of 2.3 minutes.

**Cause.** People write for an hour, and the trial ended with the cut. So a text from its last minutes counted as one that never came.

**Fix.** The cut is played until an hour after the last text, which is all that the test allows one. Letting the fiber deliver the rest was passed over: any network would then meet the hour.

**Test.** `a_cut_that_ends_as_people_still_write_is_judged_like_a_longer_one` in `harbor-planner`.

**Cost.** `--hours 1` takes as long as `--hours 2`, and gives the same waits.
