# The planner's luck

A lead that the models who wrote the planner had left: [it once gave an empty plan](../planner.md#a-round-less-and-a-lucky-baseline). And the plan page's test had stopped letting it add to its smallest region.

**The empty plan did not come back.** Three sites in a row were planned with `--steps 1 --hours 2`: as a draft at four sizes with seeds 1 to 6, and as a built network with seeds 1 to 12. Each run that failed the test got a plan that passes it.
The 750-node `shore`, where it happened, was not run again. Since then the search has gone on to five more candidates after a round with no gain.

**A small region's verdict does turn on the seed.** With 510 residents, the p99 of emergencies was 17.8, 3.1, 2.8, 2.0, 14.3 and 2.9 s for seeds 1 to 6, against a limit of 5 s. So few go by radio that their p99 is the slowest one.

**Pooling storms was measured,** with 240 seeds of the test's region. A storm has about 6 emergencies by radio, and 86 of all 1,407 took over 5 s. So the region fails the test, with a p99 of 8.2 s, and yet most seeds pass it.

| storms in a pool | 1 | 10 | 30 | 60 |
| --- | --- | --- | --- | --- |
| pools that pass | 168 of 240 | 1 of 24 | 0 of 8 | 0 of 4 |

Thirty would do here. But the search compares its variants by the same trials, so it must pool too, or it stops at a network that the verdict then fails. That makes a small county's planning up to thirty times as long, and a region near the limit still turns on the seed.
More emergencies in one storm would use up the duty that is being tested. Neither was built.

**The page's test** plans that region again, and requires a new link just if the region fails as it is. That holds for any draw.

**Since mended.** The planner now [pools storms](../setting-up.md) until its verdict is clear.
