# The planner's luck

A lead that the models who wrote the planner had left: [it once gave an empty plan](../planner.md#a-round-less-and-a-lucky-baseline). And the plan page's test had stopped letting it add to its smallest region.

**The empty plan did not come back.** Three sites in a row were planned with `--steps 1 --hours 2`: as a draft at four sizes with seeds 1 to 6, and as a built network with seeds 1 to 12. Each run that failed the test got a plan that passes it.
The 750-node `shore`, where it happened, was not run again. Since then the search has gone on to five more candidates after a round with no gain.

**A small region's verdict does turn on the seed.** With 510 residents, the p99 of emergencies was 17.8, 3.1, 2.8, 2.0, 14.3 and 2.9 s for seeds 1 to 6, against a limit of 5 s. So few go by radio that their p99 is the slowest one.
Pooling several storms would steady it, at that many times the cost, and was not built. The manual says to try other seeds.

**The page's test** plans that region again, and requires a new link just if the region fails as it is. That holds for any draw.

**Still open.** `known_issue_a_small_region_gets_the_same_verdict_from_every_seed` shows the verdict's luck.
