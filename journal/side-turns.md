# Side turns

## The problem

In `storm-long` on `grid`, texts took 17 minutes at the median and 46 at p99. Every modem stayed on one frequency, at the rate that its farthest neighbour needs, and the channels' time bound all floors. With 130 s of quiet for the burst's emergencies, the floor was 373 / 1,428 / 506 s for texts' p50, p99 and first texts' p99. With a frequency and a rate for each turn it is 86 / 130 / 130.

An earlier trial of 102 runs had two nodes agree at home to move for one turn, and reached 200 / 448 / 335. It had oracles: links knew their rate and lost 5% at any, each channel had four frequencies of its own, modems on one mast never blocked each other, and a modem that came home sensed a frame that had begun. It also showed that random frequencies, requests without rounds and turns during a wave all lose, so we did not try the first and last again.

## What honest physics changed

These are `storm-third` on `grid`, seed 1101, `--paths usual --side 16`, without local messages, one run each. Each row adds to the one before. *Spread* is a stand-in for routing, in which each sender starts from another twin. A dash means that the run ended first.

| change | texts' p50 / p90 / first texts' p99 | burst emergencies' p99 |
| --- | --- | --- |
| The same physics, with every modem at home | 1,039 / 1,995 / 1,419 | 4.5 |
| The trial's design, with measured signals, lower power and a frequency for each gateway | 266 / - / - | 6.0 |
| A node's modems never away at once, and a slower rate only from the third spoiled turn | 263 / - / 405 | 18.6 |
| Spread | 259 / - / - | 5.3 |
| Listening after a return, and even the shortest batches aside | 274 / 441 / 475 | 13.0 |
| The same without rounds, which lost | 309 / - / 367 | 8.6 |
| A price for a request of 4, 15 and 50 frame-seconds, and time for one repeat in every turn | 247, 255, 227 / 425 at 15 / 361 at 50 | 9.7, 8.4, 8.5 |
| The same at 15 without spread | 276 / - / - | 12.3 |
| One frame on a mast at a time, at a price of 80, listening for 144 ms after a long frame | 229 / 389 / 375 | 6.0 |
| The same at a price of 300, with no listening for urgent frames | 221 / 353 / 337 | 12.2 |
| At 80, listening for 288 ms, and a stand-in that prices a hop by the cube of its length | 212 / 311 / 336 | 3.0 |

With no paths at all, the burst's p99 on that seed is 2.2 s. It rests on the three slowest of 247 emergencies, so one run says little.

**We first blamed the masts for lost requests, and were wrong.** Half of all requests went unanswered. Matching each frame with what its addressee was doing showed that 2,019 of 7,430 had collided at home, and only 315 had met a mast. A modem that comes home can't sense a frame that has begun, and often held the round's first slot. Listening for one request's time, and keeping long frames off the home channel, took collisions from 27% to 12%.

**The home channel was then full of requests for next to nothing.** Four in ten asked for less than a frame, many for deferred texts, while full queues waited for a lap. Each request takes the same time, so the total wait is least if a queue asks when its size times its wait reaches one price. A fixed wait of 5 or 20 s made no difference.

**Slow links took half of the side air.** A quarter of the turns were at SF6 or slower, and lost 30% of their frames to louder pairs at other rates. Pricing hops by length left 7%, and cut all airtime by 19%.

**Masts slow emergencies even with no side turn.** A bridge that sends on one channel misses its answer on the other, and senses nothing there, so it starts collisions. So a node's modems now hold one frame at a time, and listen after each other's long frames.

Lower power made no difference that we could measure on this small map: 17,112 frames crossed in 330 s with it, and 17,009 without.

## Routes

A channel now tells the router how much quicker its turns are, whether they go side by side, and how far it reaches. These are `storm-third` on `grid` with `--paths usual --side 16`, one run each. They priced a hop against 8 km, where the product goes by the channel's reach, which is 16 to 21 km there. That last form was not played in a storm.

| seed | routes | texts' p50 / p90 / first texts' p99 | burst emergencies' p99 | airtime, s |
| --- | --- | --- | --- | --- |
| 1101 | As at home | 248 / 377 / 373 | 3.8 | 4,614 |
| | **Backlogs at three times the rate, spread over twins, and long hops dearer** | 230 / 347 / 345 | 3.0 | 4,036 |
| | And a modem counts as full at 200 s of its own backlog, which lost | 222 / 348 / 373 | 5.2 | 4,158 |
| 9102, a fresh one | As at home | 248 / 377 / 349 | 2.6 | 5,309 |
| | The chosen routes | 227 / 365 / 321 | 2.7 | 4,794 |

A channel with no hub, as on `mesh`, keeps its chosen pairs and has no price for length, as neither change was tried there. How many more files are admitted was not measured.

## Emergencies and masts

These are the emergencies of `storm-long`, seed 1101, with no texts, as p50 / p99 in seconds. All but the first row have `--paths usual --side 16`. An *exchange* is 0.29 s.

| after a frame of its sibling, a modem listens for | `grid` | `shore` |
| --- | --- | --- |
| No paths, and so no masts | 0.7 / 3.3 | 0.8 / 4.2 |
| An exchange after a long frame, and nothing after an answer | 0.8 / 4.1 | 0.9 / 13.0 |
| The same, and 0.7 of one after an answer | 0.9 / 4.8 | 1.0 / 11.0 |
| Two and one | 1.0 / 4.9 | 0.9 / 15.5 |
| Two and 1.5, but only just after an emergency was heard there | 1.0 / 5.3 | 0.9 / 12.6 |
| **The second row, and no modem waits for the mast for over two exchanges** | 0.8 / 4.0 | 0.9 / 10.3 |

The first form let a modem with a backlog keep the mast for ever: in a test, one emergency waited for 2,000 on the other channel.

**The burst's emergencies are not within a tenth of their time without paths.** The masts bound that, as a hub of `shore` has up to four modems and can send or listen on only one at a time. The same physics with no side turns is slower still: 5.7 s on `grid` with texts, and on another seed 4.4 on `grid` and 46 on `shore`. On `mesh`, which has no masts, one run with texts gave 12.6 s against 7.2 at home, and we have not traced that. So side turns were not a default until [heralds](heralds.md).

Lone emergencies among the texts of the small grid took 1.6 s at p90, against 2.1 with no paths.

## The whole map

These have the two stand-ins for routing, and one run each.

| story | options | texts' p50 | at home, or with no paths |
| --- | --- | --- | --- |
| `storm-long`, `grid` | `--paths usual --side 16` | 275 | 1,036 with no paths |
| `storm-third`, `mesh` | `--paths usual --side 5` | 337 | 1,347 with no paths |

Other channels' turns bound the first. Its 120 gateways share 16 frequencies, so repeats add 47% to the texts' bytes, against 24% on the small grid, and a quarter of the turns' ends count them as spoiled. Leaving 6 dB to spare in place of 10 showed 27,614 texts by second 290, against 29,202, so we kept 10. Neither run was played to its p99.

With the real routes and admission, and the fairer mast, one run each gave these. The `grid` seed is a fresh one.

| story | options | texts' p50 / p90 / p99 / first texts' p99 | target for p50 / p99 / first | burst emergencies' p99 |
| --- | --- | --- | --- | --- |
| `storm-long`, `grid`, seed 7301 | `--paths usual --side 16` | 284 / 582 / not done by second 720 / 598 | 200 / 480 / 340 | 5.0 |
| `storm-third`, `mesh`, seed 1101 | `--paths usual --side 5` | 347 / 815 / 1,150 / 816 | 400 / 1,100 / 650 | 9.3 |

In the first, repeats added 54% to the texts' bytes. Files and receipts added another 19% before the texts were done. They yield only to long turns of texts on their own channel, so they may take shared frequencies from a busier one, which we have not tested.

We kept the beat and seniority for channels with no side frequency, and did not measure those without them.
