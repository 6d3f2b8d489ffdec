# Choosing what an operator should add

This is about additions to a built network, and `experiments/planner` builds at 82f0390. [network-design.md](network-design.md) is about designing a whole one.

## The problem

An operator could describe a region and not learn whether it would carry a storm. The simulator knows, but a shore of 750 nodes takes
minutes to play, and there are thousands of pairs of sites that a link could join. The budget was ten minutes on eight cores.

All times here are from a busy AMD EPYC virtual machine, and each figure is one run. The router and the radio were being rewritten meanwhile,
so figures compare only within a table.

## Which candidates to simulate

`experiments/planner` simulates all 43 candidates on a shore of 250 nodes (seed 1, shortened 8 times, commit 9ca879a). These are the gains in the mean wait,
in percent, of the first five that each way of choosing names.

| way | gains | cost for 750 nodes |
| --- | --- | --- |
| Simulate them all | 37, 34, 31, 22, 20. The worst is -17 | About 50 s each |
| Build where the simulated queues were longest | -17, -1, 13, 5, 5 | One simulation first |
| Flow model, scored by the longest queue on each route | 34, 31, 37, 22, 15 | 0.14 s each |
| Flow model, scored by the sum of the queues | 34, 37, 31, 22, 13 | The same |
| That, with the best of each kind first (chosen) | 34, 22, 13, 37, 31 | The same |

On seed 2, of 39 candidates, the best five gained 15, 13, 11, 10 and 8. The chosen way found 13, 15, 10, 11 and 6, the longest queue on each route
13, 15, 11, -1 and -2, and building at the queues 4, 6, 4, 1 and 13.

Building at the longest queue is what a person would do from a report, and it was the worst. The model found the best three, but not in the right order,
and some additions make things worse. So the model only chooses, and every gain on the page is the simulator's.

We first scored by the longest queue, as queues in a row drain side by side. On the router of 84784fc, its rank correlation with the simulator was 0.35 over 51
candidates on one shore and 0.19 over 33 on another, against 0.45 and 0.48 for the sum. It is also noisy: it rated some added Wi-Fi links 4% worse than
none. Squaring the prices gave 0.38 and 0.39, and four passes in place of two gave 0.44 and 0.50, so neither was kept. On that router, which was blind to duty, the model's first
five missed the best candidate of the first shore.

The model overrates a lost site. For the five that were simulated on the large shore, it gave 61, 61, 39, 39 and 25% longer, and the simulator
12, 10, 10, 9 and 17%. The simulator's mean stops at the end of the cut, which hides some of that. The page shows both.

## Making a simulation cheap enough

Mail within an island is half of the storm and never reaches a radio, so it is not played, and neither are the first exchanges of people who then never write.

The first design played 24 whole storms, at about 160 s of CPU each on the old router. On the first build of the new one, a storm took 540 s, spread over all
four hours, so stopping early would have saved little. We then shortened the storm: the same rates for an Nth of the time, with duty windows to match.

| large shore, that build | time | text median, scaled back | emergency p99 |
| --- | --- | --- | --- |
| Whole | 540 s | 1,798 s in the burst, and 3,949 s after it | 12 s |
| 6 times shorter | 99 s | 4,069 s over both | 26 s |
| 12 times shorter | 40 s | 4,500 s over both | 12 s |

We had guessed that the waits would scale, and meant to draw the whole page from shortened storms. They don't. On one hop with no duty limit, a storm
4 times shorter overstated the mean by 13%, and at 10% duty by 66%. Keeping whole conversations in place of every Nth message didn't cure it (57% before). The likely cause is the
reserve for emergencies, which is a fixed number of exchanges: it takes more of a short window, and what misses a window waits for the next.

So the region as it is gets the whole storm, on one core beside the rounds, and only the comparisons are shortened. For three additions together, those gave
a gain of 44%, and whole storms 49%.

## Time or duty

The first rule called a modem spent at 75% of its allowance. With one modem at 1% duty and 549 bundles behind it, that blamed the channel, which was full for
128 s of an hour's wait: the node was pacing itself below the mark. A mark of 60% blamed the modems on the other side. Now a modem also counts as held by duty when it has spent
35% while its channel has time to spare, and limits are ranked by how long they were full times the queue behind them.

## A round less, and a lucky baseline

The shore took 11 minutes on 8 cores: four shortened storms in a row, and then a whole one. The baseline is now played beside the first round, as nothing needs it until that ends. The rest of the gain is the simulator's, and that of the nodes, which have less to do.

On one build no candidate on the shore gained 3%, and the plan was empty. A few commits later, the five gained 8 to 14%. We did not trace it, and suspect a lucky baseline, as additions that can't do harm have scored up to 6% worse than none.
So a first round with no gain is followed by one with the next five. The same noise is in each gain on the page, so trust the whole storm's figures above them.

Ending the whole storm at its last text might save another fifth, but the page would lose its count of photos, so we did not.
