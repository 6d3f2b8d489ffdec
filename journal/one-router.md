# One router, with prices

## The problem

There were three route searches: one over IP links, one inside the radio, and a rescue for bundles that those two had lost. The radio's was tuned to one grid.
On `shore` seed 14 it gave emergencies a p99 of 3,580 s, and on the median coast ordinary texts waited 2.8 times their floor. A way that needed both a
ferry and a radio existed only for the rescue.

## Options

All are one search over one graph, and differ in what a metered hop costs. These are the p99 waits of ordinary texts in seconds, on `sx1262` in the simulator,
one run each at 5707d91. The [losers are kept](../experiments/routing). `mesh` is `storm-third`, and the rest are `storm-long`.

| | `shore` 1 | `shore` 11 | `shore` 19 | `shore` 27 | `grid` | `mesh` |
| --- | --- | --- | --- | --- | --- | --- |
| No prices | 14,815 | 9,434 | 11,030 | 8,479 | 5,007 | 11,515 |
| Neighbours' prices only | 7,422 | 7,137 | 4,452 | 5,155 | 2,753 | 11,322 |
| **Prices from the whole region** | 5,737 | 7,242 | 4,184 | 4,831 | 2,873 | 11,322 |

Neighbours' prices are the part of back-pressure that we built: a queue is felt one hop upstream. They are enough on a grid, and on `mesh` they are all there is.
On a coast the choice between two trunks is made several hops away, and on seed 1 the lack of that news also took the emergency p99 from 6.5 to 117 s.

Not built: back-pressure proper, with a queue for each target, whose differentials would have to cross the air for 750 targets. Nor a flow solution from the plan, which needs
the traffic in advance. Both were set aside by reasoning alone.

## Tuning bought little

On `shore` 11, 13, 27 and 29 we tried eight settings of the price's height and steepness, the share of air for news, the pace of rebalancing and the head start.
Seven gave p99s within 13% of each other on each coast. Making a segment's time count as full at 400 s was worse, by up to 21%.

## What bounds the miss

Nearly every coast has a p99 just past a whole number of hours. The burst doesn't fit the first hour's duty at its narrowest trunk, and the rest waits for the next.
The floor grants a modem its whole allowance and perfect frames. Ours spends 90% of it ([duty-record.md](duty-record.md)), keeps a reserve for emergencies, and sends answers and
lost fragments again. With the duty set to 6% and 24 B of overhead, the floors of seeds 11, 19 and 27 rise from 1,383, 879 and 1,472 s at 36 B to about 3,500 s.

That doesn't explain all. Seed 29's floor is then still 912 s, and we take 5,000. Seed 11 takes a third hour. Prices are minutes old at a distance and the burst lasts
two, so much of it is committed to a trunk before anyone knows that the trunk is full. A bundle that then goes another way has spent duty twice. We did not measure that share.

## What failed

- **Prices alone made bundles circle,** as neighbours hear of them at different times. `hotline` turned back 386,000. So a bundle is now routed without the way that it came,
  and once prices have failed it, without prices.
- **A turn-back through a sibling went unseen.** A bundle came in by one gateway and left by the next on the same trunk, so the news that would have ended the loop was never said again.
  Judging by a way's first metered hop took `shore` 14's emergency p99 from 117 s to 20 s. We had first blamed hidden terminals.
- **Trust in distant fiber depended on the path.** A way that had crossed any fiber trusted the rest, so two neighbours each sent a bundle to the other for a day.
- **Renewing a node's doubt of the fiber on a turn-back** made siblings disagree, and pass a bundle to and fro 96 times. It was removed.
- **A missed call counted as a dead link after 30 s.** With every clock wrong, each call looked missed just before it came.
- **Saying every young fault again sooner** took news from 8% to 12% of a storm's air, as 214 fiber faults were all young together.

## Left open

On `mesh`, prompt news is often lost to hidden terminals, and gateways bounce emergencies on each other's supposed fiber. Never counting on a neighbour's fiber gave 35 to 85 s
against 67 to 164 s on a thinned storm. But a radio-only node would then pass by its own gateway whenever any fiber anywhere was down. A gateway's positive word that its fiber is up would serve both.

## Size

Lines and named constants outside tests, in routing, the radio, transit, upkeep and whereabouts, fell from 9,267 and 236 at 84784fc to 8,103 and 130. The aim was a third
and a half. Some factors are inline, and are not counted.
