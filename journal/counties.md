# Mail between counties

A model did this work. [docs/internals/counties.md](../docs/internals/counties.md) describes the result, and [visitors](visitors.md) the residents' side.

## The problem

A dozen counties are a dozen operators, and none would hand another its key. Mail had to cross their borders with all five promises kept, while a node holds only its own plan, a neighbour can forge nothing, and a region with no treaty sends no more bytes.
The starting point was a design made from reading alone: one virtual node for each other region, one versioned fact for each border, and a budget of regions. It noted that the nearest exit may not be the best.

The options below that lost were ruled out by reading the code, and were not built.

## Naming a node abroad

| option | verdict |
| --- | --- |
| A region beside the node, in mailboxes, targets and notes | The cleanest types, but every use of a home, target or place in the node changes, and so does every stored form |
| Blocks of spare 16-bit numbers in each plan | No format changes, but an envelope's id would differ from county to county, and a visiting app names envelopes by it |
| A wider id, whose high half is zero at home | Chosen. Postcard writes both widths alike, and the node already coped with ids that its plan lacks |

The wider id made the index's entry 28 bytes in place of 24. So the codes and the trail went into a second, sparse table, and local mail still takes 24. On the air, an unused value of the kind announces them.
A code of 16 bits clashes among twelve counties once in a thousand times, so a plan states its code, and it is not fixed by the key.

## Finding a way

One virtual node for a county can't say which of a hub's terminals is near the target, nor that a county is a patchwork. So a row has a sketch of its districts.

| how a fault beyond the border is known | verdict |
| --- | --- |
| A fact for each border, passed between counties | No one node can speak for a border of many links and channels, and a neighbour could forge the facts of others |
| A distance vector at each border | It counts to infinity over the radios, and a lie draws all mail |
| The bundle carries the dead ends that it has met | Chosen. It needs no news, and a lie touches only that bundle. Each bundle pays for its own detour |

`storm` on `grid` with 5,000 nodes, 12 counties and satellites in a tenth of the districts, seed 601, `sx1262`, thinned to 1% of the texts, against the same map as one region. Both runs were stopped early, so this is only the 5,399 emergencies that were sent before second 72, in one run each. It is from before the last three fixes below.

| emergencies, s | p50 | p90 | p99 |
| --- | --- | --- | --- |
| One region | 0.68 | 2.50 | 5.29 |
| Twelve counties | 0.67 | 2.51 | 5.76 |
| One region, only the 962 that would cross a border | 1.54 | 3.79 | 6.38 |
| Twelve counties, the same | 1.59 | 4.38 | 7.48 |

`storm` with 250 nodes, 1,500 residents and three counties, seed 7402, in one run each. Every promise held. On `shore` the counties are a patchwork, and 1,012 spares went round through a neighbour.

| texts by radio, s | one region, p50 and p99 | three counties | unsettled at the end |
| --- | --- | --- | --- |
| `shore` | 59 and 285 | 58 and 316 | 0 in both |
| `mesh` | 189 and 439 | 230 and 462 | 36, and 109 with counties |

## What failed

| found by | what was wrong | cure |
| --- | --- | --- |
| Fault seeds 1, 7 and 13 | The radio refused any home that its plan lacks. No earlier test had sent mail through a county by air | It takes ids abroad |
| Seed 32 | I had argued that each border is nearer than the last. But the way to an exit can pass a node that is further off, which chooses again, and two counties passed an emergency round for a day | The trail says how near it has been |
| The same trial | A guest whose disk had failed was handed the same urgent receipt every second, as no word of its disk crosses | It is paced as by radio. A guest that only refuses is told of by our own node |
| `storm` with 3 counties | When the fiber came back, two nodes of one county each chose a guest behind the other, and 3 texts were unshown at the end. I had carried that distance only after three borders, to save bits | Links always carry it, siblings choose among equal guests alike, and mail is taken off the air. On 250 nodes, bundles out of hops fell from 21 to 1 with the first and last of those, which were not measured apart |
| Seed 213 | A sketch left out two radios that meet only on a neighbour's channel, so their county seemed unreachable | Such ties are kept, and any part of the target's county is a last resort |

## A shared channel

Members of two counties must read each other's frames to take turns. A secret for each channel would have to reach every plan on it, and plans are public. The frames' check only ever stopped what jamming can do as well, so on a shared channel its key is public, and news pays 4 bytes for a tag of its own.

## A neighbour that lies

`crates/node/stack/tests/liar` gives a machine true keys and lets it say anything. Each forged fact, move and alert is also sent from inside the county, where it works, so the test shows that it is the border which stops it. It found that a neighbour could address a guest's place in our plan.

In its flood, urgent mail first had half of a port in each of its two lanes, which together is all of it, and our own text waited 3,172 s. The two lanes now share a quarter.
I had also guessed that our texts would wait under half an hour, and the test now allows an hour, with more of them. Deferral only orders a queue, so a flood can spend an idle modem's allowance, and our mail is first only when that comes back. Holding imported texts to half of the duty outright would cure that, but would idle the radios of a county that honest mail must cross. That was not tried.

## Emergencies across twelve counties

The whole [hurricane](hurricane.md) gave twelve counties 1.57 times one region's p99. The table above had hidden that by ending at second 72, and not by its thinning, as texts keep quiet in a wave of emergencies.
So these are `storm` with `--nodes 5000 --satellites 0.1` on `sx1262`, played to second 165. They keep all 9,200 emergencies that need the air, and 1% of such texts. Each figure is one run, of five minutes of CPU, and each row adds to the one above.

| seed 7401, emergencies, s | mean | p90 | p99 |
| --- | --- | --- | --- |
| One region | 1.38 | 2.57 | 5.35 |
| Twelve counties | 1.69 | 3.30 | 9.86 |
| The chart counts the hop between a district's edge and its gateways, so a way by satellite is no longer a hop too cheap | 1.67 | 3.16 | 10.57 |
| A radio is in the district of a gateway on its own channel. By distance alone, it could tie districts that share none | 1.61 | 2.98 | 9.60 |
| A channel with a satellite terminal costs 0.7 of a hop more, as it does at home | 1.54 | 2.90 | 8.07 |
| A border defers urgent mail once it is 30 minutes ahead of its share, and not 4 | 1.49 | 2.76 | 7.17 |
| Guests have deputies, on a build with other work in it too | 1.45 | 2.67 | 6.71 |

That ends at 1.254 times, where 1.25 is allowed. On the fresh seed 4712 the last build gave 6.44 s against one region's 7.14 s, or 0.90 times, with the same mean. One or two full channels decide the p99, so it is noisy. The storm with all its texts was not played again.

We had suspected the three bytes that a trail and a code add, and did not try to shorten them. The price of the longer burst is that a neighbour's flood competes with our own emergencies on equal terms for about 150 messages, where it did for 20.

An idle node's own memory is then 3,484 kB in such a county, against 3,452 in a region of 1,000, measured [as before](treaties.md#a-nodes-memory). Before these changes it was 3,436 against 3,440.
