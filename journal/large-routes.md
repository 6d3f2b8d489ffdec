# Routes and news in a large region

## The problem

A study of 0.4.0 at 5,000 nodes found that route search took 81% of the simulator's time after a burst. News of fiber took a tenth of the air, and satellites made texts slower.

All runs here are single ones on `grid` and `sx1262`, with seed 601 unless another is given. The machine had a load of 100 to 200, so stories were thinned, and CPU times are rough.

## The search

| design | verdict |
| --- | --- |
| A coarse table for distant targets, beside an exact one for near ones | Not built. Two views can disagree, and each cost would be written twice |
| A* with distances from the plan | Not built. Loaded prices are tens of times the plan's, so the bound would prune nothing |
| **One search that stops and resumes, passes distant channels whole, and gathers distant news** | Built. It takes in the study's trial `NEAR`, and makes `LINKS_ONLY` needless |

| `storm` to second 420, 1,000 nodes, a twentieth of the texts | CPU, s | all news, kB | emergency p99, s | bundles out of hops |
| --- | --- | --- | --- | --- |
| Before | 173 | 308 | 6.8 | 67 |
| The search alone | 154 | 310 | 6.1 | 134 |
| And paced news | 156 | 123 | 6.1 | 136 |

The search's three parts were not measured apart, and the first row is a few unrelated commits older. Twice as many bundles ran out of hops, which was not traced.

With 5,000 nodes and only its emergencies, `storm` played to its end in 518 s of CPU and 1.9 GiB, with every promise held. The search's own functions had 5% of the samples, and all of routing's 19%. That leaves out the tables' library code.
While the fiber returned, the search and all that it calls had 25%.

A wrong guess: it seemed enough that a link which comes up only adds to a node's reach. In `front` at 5,000 nodes, 62% of a sample then went to working the reach out afresh at each cut. A node now looks among 64 nodes for a way round, and the reach was under 8% of the next sample.

A search for a distant target still visits every nearer district, so a gateway's work has not stopped growing with the region.

## Mending a search

In `front` on `shore`, a link goes each second, and each fact made every node search from nothing. A profile at 2,000 nodes gave that search about 13% of the time. We had not expected to find a second one that took more: the ways of letters were worked out for the whole map at each change, with no pace at all.

| design | verdict |
| --- | --- |
| Keep a tree if the link is not in it | Not built. Fiber is nearly a tree, so most links are in it |
| Undo the search back to the changed link | Not built. Of a second's facts the nearest decides, so little would be kept |
| **Take back the ways through the changed segments, and go on from the nodes beside them** | Built. A better way to a node that was kept starts afresh, as a label depends on how its way began |
| **Look at a node's channels only when a hop by air could be the cheapest** | Built |
| **Search letters' ways only as far as they are asked, and cut them in the same way** | Built |

The three together took `front` on `shore` 7, with 2,000 nodes and 20,000 residents, from 246 to 197 s of processor time up to second 200. That is one run each of a development build, with start-up included, on a machine with a load of 60. The old ways were switched on inside the new code, and the three were not measured apart.
On 1,000 random maps with 200 rounds of faults each, mended trees reached just what a full search did, at its cost to within the choice of twins. Neither 5,000 nodes nor `harbor design` at that size was played.

A priced tree is still searched afresh whenever prices change, which under load is every 2 to 10 s. Each batch of news also still makes a node walk all its waiting mail.

## News of fiber

The study's trial told of fiber only within 12 km. We ruled that out by reasoning. A target that only fiber reaches would always have a doubtful link just beyond the horizon, and its mail would wander for ever. To count such links as gone would strand mail that has a way.

So every fact still reaches everyone, but distant ones share 0.5% of a channel. With the first 300 bytes and a last frame, that is at most about 1% of a cut's first 300 s where all hear all. A channel's own few links come on top.
All news together, with loads and health, averaged 2.0% of a channel in the run above, and 2.4% at 5,000 nodes. The summary has no figure for each channel or kind.

Slow facts would break the word that a gateway's fiber has survived, which relied on all cuts being known. Mail would go to and fro between that gateway and its radio neighbours. So the gateway says which islands it reaches, as run lengths.
In `front` at 1,000 nodes, to second 1,500 and with a twentieth of the texts, both changes took news from 692 to 258 kB. The p99 of emergencies between districts went from 3.4 to 3.2 s. At 5,000 nodes it was too slow to play.

## Valleys that only fiber reaches

The pace broke mail for such places. A model that tested it added three valleys to a `grid` of 250 nodes, which made 41 fiber links. Ten stories cut most of those, mended a few, and ran for four hours. We found five causes.

1. A sightline left out islands with nothing but fiber, so every gateway with any fiber seemed to reach them. Its neighbours sent it their mail, and it sent that back, without end. It now lists every node that has fiber.
2. News of a mended link waited its turn among all the cuts, though for a valley it is the only way. Such lifelines now have their own share.
3. All members of a channel repeat old faults, and only its bridges have news, yet all had equal turns. Repeats now wait until the share is unused.
4. A bundle that ran out of hops made all facts due at one time, so the same first few were said again.
5. A bridge that has restarted doesn't pass on a link's return, and those beyond it asked only every 30 to 60 minutes. For lifelines they now do every 5 to 10.

| story | 0.4.0: shown, and the slowest in s | paced | with the first four mended |
| --- | --- | --- | --- |
| A whole cut | 400 of 400, 124 | 365 | 400, 123 |
| Scattered cuts | 400, 103 | 388 | 400, 126 |
| 150 cuts and returns | 400, 22 | 387 | 400, 183 |
| Two thirds of the nodes restart | 319 of the 319 with a way, 647 | 318 | 319, 571 |

Those four were found by reading, and not measured apart. In five of the stories some valley never gets a way again, which at first looked like a stall in every build. Where relays lose their disks, the slowest mail takes one to three hours, against an hour and a half in 0.4.0.

The fifth came from the random test in `much_fiber.rs`. It passed 200 seeds without restarts, and with them seed 92 was the first to fail. Six plays of that story settled 1,135 to 3,859 s after the fiber's return, and with the shorter wait in 310 to 530 s. That costs 10 to 40% more news in the ten stories, and nothing in a region that radios join throughout.

We ruled out a larger first burst, which only moves the size at which it fails. We also ruled out ranking links by the plan's distance from a valley, as the one way that is left can be long.

## Satellites and texts

A price shows the work that has come to a channel. Far more is on its way to a terminal's, and a text's budget of hops has by then committed it.
To try ideas at full load, [a fluid model](../experiments/routing) played the real routers on the burst of `storm-long`, with 1,000 nodes and four terminals.

| a terminal's channel | texts' p50, s | p99, s |
| --- | --- | --- |
| With no satellites | 3,272 | 5,290 |
| As any other | 2,761 | 7,912 |
| With 8 hops to spare | 2,827 | 6,699 |
| With those, and 400 s of imagined work | 2,929 | 7,492 |
| 2 hops dearer | 2,773 | 7,693 |
| 1.5, 2 or 5 times its price | 2,779, 2,797, 2,965 | 6,539, 5,104, 5,107 |
| **3 times its price** | 2,821 | 4,881 |

The simulator could afford only a quarter of the burst's texts between districts.

| | texts' p50, s | p99, s | first texts' p99, s |
| --- | --- | --- | --- |
| Seed 601, as any other channel | 540 | 1,413 | 972 |
| 3 times its price | 592 | 1,207 | 852 |
| Seed 7401, no satellites | 651 | 1,573 | 1,015 |
| As any other channel | 557 | 1,513 | 1,038 |
| 3 times its price | 602 | 1,538 | 951 |

So the factor mends the tail on seed 601, and on 7401 there was no harm to mend. It costs the median 8 to 10%. The model overstates the harm: at a quarter of the load it gives a p99 of 4,065 s with no factor, where the simulator gives 1,413.
Neither the simulator at full load nor the model at 5,000 nodes was played to its end, so the best factor there is not known.

## Emergencies

These are the emergencies of `storm` alone, at 5,000 nodes. Later changes to the radio are not in them.

| | p99, s | target |
| --- | --- | --- |
| No satellites | 13.1 | 9 |
| Satellites | 6.1 | 4 |
| And a terminal's channel 0.7 of a hop dearer | 5.3 | 4 |

That price is a trade-off. At 1,000 nodes, together with the factor for texts, it raised the p99 from 4.0 to 4.8 s on seed 601, and from 4.4 to 4.7 s on 7401. We kept it for the larger region, whose waits are longer and whose sample is five times the size.

The time of a hop bounds both misses. With no satellites, 4.6% of emergencies between districts must cross 14 channels or more, and their median is 9.4 s. The study's oracle of all loads gave only 10.9 s.
With satellites, about two fifths of those over 4 s end in eight districts, each of which gets 1.5 to 1.9 emergencies a second. Even ways of two hops have a p99 of 3.8 s.

## A flap

With 150,000 evacuees, [the flap's test](crowds.md) carries 716,320 B for a shelter's link, against 714,827 with none. For a link that parts the region it is 2,785,100 against 2,792,984.
So evacuees add under 2 kB. The rest is two minutes of all that 94 links carry, mostly health and routes, and it grows with the region.
