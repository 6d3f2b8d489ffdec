# Finding someone in a crowd, and bounding news of moves

## The problem

In `shelter`, 5,000 people come to one gateway in half an hour. Their notes are 55 kB, which is half an hour of one modem's whole duty, so no order of queues can tell every home in seconds. A home that stood never searched, and a wiped one waited for a refresh.
Notes also flooded to every node. Past 65,536 a node forgot some, digests never agreed again, and one link's flap had cost 58 MB in an earlier study.

Figures are from `harbor sim --modem sx1262` on the reference workloads, one run each. They are `reach_emergency` at p99 and at worst, in seconds.

## What was built

One rule: each node that may hold a newcomer's mail hears within seconds either of her move, or that her shelter is crowded. A node that holds an emergency for an absent app sends a spare to each crowded shelter. Besides that, a home's register at its heirs now has notes as well as names.

| change | story | before | after |
| --- | --- | --- | --- |
| The register has notes. The rule was in too, but a wiped home knows no shelter to search | `wiped-homes` 801 | 5,588 and 5,754 | 1.7 and 1.8 |
| The rule, with a crowd's notes before texts | `shelter` 801, to 6,000 s | 4,969 and 8,405 in the whole run | 4.5 and 17.7 |
| | The same on `shore` 802 | Not played | 511 and 2,000 |
| Spares keep the emergency's lane, and urgent notes join it after 10 s | The same on `shore` | 511 and 2,000 | 2.8 and 7.5, for 1% more air |
| Lone notes leave at once and urgently, also for the node last visited, with the register | `real-storm` 801 | 6.6 and 1,474 | 2.6 and 5.6 |

We did not part the search from the notes' order. The earlier trial patches had: the search alone left the worst at 1,662 s, and notes before texts alone at 638 s.

**The tail on `shore`** had not been traced. Nearly all of its late emergencies were shown between seconds 3,740 and 3,900, an hour after the burst, when spent duty comes back. Spares and urgent notes travelled with emergencies' receipts, and by the rule for duty that lane gets none at a modem that has carried much urgent traffic.
We inferred the cause from those two facts, and moving both up a lane removed the tail.

| fresh seeds 7001, 7002 and 7003 | p99 | worst |
| --- | --- | --- |
| `shelter` on `grid`, to 15,000 s, by when all its mail is sent | 3.1, 3.0, 3.1 | 4.5, 6.0, 5.1 |
| The same on `shore` | 3.2, 1.8, 2.3 | 8.2, 6.7, 8.7 |
| `wiped-homes` | 1.5, 1.5, 1.6 | 1.8, 1.6, 1.8 |
| `real-storm`, to 26,000 s | Not shown by then, 2.4, 9,759 | Not shown by then, 2,590, 10,789 |
| The same, counting only looks at a gateway that is up | 4.3, 2.4, 11.5 | 56, 2,590, 2,429 |

`real-storm` misses its target of 20 s on two seeds. There every gateway of a district is dark at once for hours, so its phones look for mail at a dead node, and the judge counts that as being attached. No network can serve them.
Five emergencies in the three runs took over a minute although the gateway was up. Each recipient's home was dark, and we did not trace them.

## Options that lost

| option | why |
| --- | --- |
| A home searches every shelter that it knows, as one trial patch did | That sent 1,787 spares for 826 emergencies in `real-storm`, as it can't tell a closed phone from a lost one. A shelter knows when it is behind, so it says so |
| A link neighbour gives a home its notes back, as another did | It holds only while every node hears every note. The heirs keep theirs on disk, and need them anyway |
| The keeper keeps a spare of each emergency that it forwards | Not built. An urgent note to the node last visited does as much, and brings her texts along |
| Only the node at which an emergency waits searches | Built first. The node that she had left knew that, and sent the emergency to the keeper, which didn't, and sent it back. A test took 870 s. The keeper now searches before it forwards |

## Bounding the flood

| option | verdict |
| --- | --- |
| No flood: a note goes only to its home, heirs and last node | Not built. A sender's node uses notes to refuse a photo that would need the air, to pace repair, and to pass by a home that only radio reaches. Every region would then have to ask first |
| Flood as a cache that may forget | Digests then never agree, which is the cliff |
| Flood only the keys below a bound, which nodes lower together past 8,192 notes (chosen) | A small region is as before. In a large one the rest go as bundles to the keeper and the last node, and by the register to heirs. Other nodes ask |

The bound never rises again until all the nodes that links join restart together. The cost is that a node's first judgement of a way, as when it admits a file, may not know where an uncovered resident is.

`HARBOR_EVACUEES=150000 cargo test --workspace --test node a_flap_costs -- --nocapture` plays 95 nodes on a tree of fiber. These are the bytes on all links in the two minutes of a flap, most of which are health and routes. Nobody moves during it.

| the link | with no evacuees | with 150,000 |
| --- | --- | --- |
| A shelter's only one | 713,597 | 715,090 |
| One that parts the region | 2,791,409 | 2,783,525 |

That test found three mistakes.

- The second flap first cost 55 MB more. We put that down to heirs with over 65,536 residents, which gives the register the same cliff. A node that is nearly full now compares no register again.
- Notes that were flooding as the bound fell never reached some heirs. Registers are now compared 10 s after it falls.
- A shelter told each new keeper of all its visitors, also an heir that had the register. We blamed that for a flap's 280 kB, but 186 kB of those were there with no evacuees.

## A fault trial

These changes took trial 51007570 to 16.2 hours, where its test allows 16. Notes of moves were 13% of its notes' hops, and the rest were about calls. Three guesses changed nothing: fewer refreshes after outages, fewer for a keeper that comes and goes, and fewer comparisons after a gateway's loss.
Counting debts by their cause then showed 37 empty ones, each of which could take a note and its acknowledgement. Without those it passes, but it still swings by hours.
