# How two operators sign a treaty, and how the lab plays counties

## The problem

Two plans must state one border alike: the same names, the same ends, and a channel's members in the same order. They are signed by two people who
share no key, and each should need only one command. A neighbour may lie, or a thief may have their key.

## What operators exchange

None of the first three was built.

| option | why not |
| --- | --- |
| Both type the border into their region files | A slip in a key or in a channel's order shows only as silence on the air |
| A treaty file that one signs and the other countersigns | It is a new format, with its own versions and handovers. The first operator needs the other's nodes and keys before writing it, so a plan must be sent anyway |
| Rows that their owners sign, and neighbours pass on | A county would learn of far ones by itself. But each row needs its signature and line of keys, on every node |
| **The signed plans themselves** | Chosen |

A plan is already signed, holds no secret, and has a serial and its line of keys. The first operator's new plan is the offer, and the second's command mirrors the border that it finds there.
The same command takes up a renewed key or an ending. The folder keeps each neighbour's latest plan, and judges the next by `Plan::succeeds`, as that county's own nodes would.
The cost is that each operator needs the plan of every county, and not only of neighbours. One command takes them all.

The offer is made before the neighbour's plan has the border. So the command sketches their region as it will be once they accept. Otherwise the first operator would need a second command.

## What went wrong on the way

- **An ended treaty came back.** With a shared folder of plans, the next routine `treaty plans/*.plan` would have signed it anew. It now takes `--renew`.
- **An old copy of the region file holds a guest's key,** as it holds no key of the county's own nodes. So plain `sign` may add no trust in another county, and a dropped guest leaves a mark in the plan, as a desk does.
- **A neighbour's plan could have retuned our channel.** A channel now belongs to the county of its first member.
- **The planner took guests for its own sites,** and bought a modem for one. A model found that by running each tool on a region with a treaty.

## The lab

The physics could have been split into a world for each county. It stays on the scenario's one map, and a `Division` gives each node its county's plan. Only the numbers of links and channels are
translated, at a host's edge, so the timeline, the checker and the report hardly changed.

The fault simulator grows counties from random nodes, so a border may cross any link or channel. What stands of each county is in one piece by the calm, so it doesn't judge a county that stays cut in two.
Its first seeds failed while the radio refused mail whose home was abroad. After that, seeds 1000 to 1099 passed with `borders` alone, and 2000 to 2099 with the default kinds too.

Small regions hid a loop. `storm` on 750 nodes in three counties (seed 7401, `sx1262`) kept every promise, but three texts were unshown at 900 s, and bundles ran out of hops 2,823 times.
A relay and a gateway each chose a guest behind the other, and passed the mail back and forth long after the fiber was back.

| `storm` in three counties, seed 7401 | messages | unshown | emergencies by radio, p99 |
| --- | --- | --- | --- |
| 750 nodes in the simulator, with that loop | 244,635 | 3 | 3.6 s |
| The same without it, which ended at 780 s | 244,635 | 0 | 3.5 s |
| 75 real processes on `ideal` modems, on a busy machine | 24,609 | 0 | 3.7 s |

## A node's memory

This is the median `RssAnon` of one middle district's 25 real processes, within a minute of their start, with no mail and no other node running. The map is `grid`, with seed 601. Each figure is one run.

| region | kB | its plan, kB |
| --- | --- | --- |
| 1,000 nodes | 2,856 | 88 |
| 5,000 nodes | 6,644 | 449 |
| 5,000 nodes in 12 counties, with satellites | 2,888 | up to 109 |

We expected a county of 425 nodes to take far less than a region of 1,000. But the generator deals districts out in thin strips, and every member of a shared channel is a guest, so a middle county has about 585 guests.
Listing only those that a node can usefully hand mail to would cut that, but members' places are their addresses on the air. It was not tried.

## A border's backlog in the watch

Mail for a border that is down rests wherever it finds no way, so every node must report it. A health report has at most 31 bytes. One with a backlog gives up its exact counts, and takes two bytes for each of up to eight counties.
A report with none is the same as before. The border's state costs no air, as the gateway that is asked knows it from its routes.
