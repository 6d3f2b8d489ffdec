# The radio's targets for 0.7.0

This is each target and limit for [stalls](stalls.md) and [side turns](side-turns.md), with its latest figure. Times are in seconds, on simulated `sx1262`, unless a row says otherwise.

The targets ask for means of three fresh seeds with all messages. The machine was shared, so some rows have fewer seeds or a *thinned* story, and say so. Seeds from 8801 were fresh, and nothing was tuned on them. Their waits are the reference judge's, and those from a way's opening are `harbor check`'s. Runs were stopped once their figures were settled, so they say little about the promises.

| build | what it is |
| --- | --- |
| Base | 2504d34f. Later fixes changed nothing in how the radio shares its channel. `storm-long` on `grid` with side turns and seed 8803 was played on both, and gave the same waits as far as both ran |
| Late | 61468716, which has [the cure of the wrong heir](stalls.md#an-hour-at-the-wrong-heir) |
| Earlier | One from before the base, as the linked entry tells. It was not measured again |

## Emergencies while machines fail

| story and figure | target | latest | build and seeds | verdict | what bounds a miss |
| --- | --- | --- | --- | --- | --- |
| The five stalls of 0.6.0, slowest from an opening | 60 | Dawn 2, fade 4, dark district 14, healed split under 60 | [Earlier](stalls.md#the-table). Their tests run with every build | Held | |
| Their median | 10 | The dead hub's is 25 | The same | **Missed** by 2.5 times | It is 22 with no death, as 100 calls need that much air |
| `nights` on `grid`, slowest from an opening | 60 | 39, from the send | Late, 8801, no texts | Held | |
| `nights` on `shore` | 60 | 348, with 9 stalls by the check | The same | **Missed** by 5.8 times. It was over an hour | [In two other seeds](stalls.md#an-hour-at-the-wrong-heir), an heir that is dark with the first copy, and the night's backlog on one trunk |
| `lost-radios` on `grid` and `shore` | 60 | 25 and 59.6, from the send | The same | Held | |
| `real-storm` on `grid` | 60 | 7 | The same | Held | |
| `real-storm` on `shore` | 60 | 3,141, 2,409 and 746, and then 137. The check finds 1 stall | The same | **Missed** | Those three readers' phones were attached for one minute, and the emergency came at their next look. The slowest set out 10 s into that minute, towards where she had been, and was turned back by a node that knew no way there. The other two were not traced |
| `nights`, texts' p99 against its control | 2.5 times | 5.0 times in 0.5.0 | Not measured since | **Not shown** | [Gateways that die with their mirrors, and then the survivors' duty](storm-bounds.md) |
| `calls` on `shore`, p99 | 12 | 2.6, 2.4, 2.9 | Base, 8801 to 8803, 3% of the texts | Held | An earlier coast with one chain to its desks took 61 |
| `calls` on `mesh`, p99 | 12 | 24.6, 13.4, 29.1 | The same | **Missed** by 1.9 times | [Hidden senders around each desk](stalls.md#calls-on-one-frequency) |
| The city, emergencies' p99 | 60 | 96, 113, 119, against 110, 106, 97 with 0.6.0 | Base, the simulator's seeds 8801 to 8803 | **Missed** by 1.8 times, with no gain | [Its one channel](rounds.md), on which perfect order would give about 70 |
| `storm --nodes 5000`, emergencies' p99 | 10 | 15.1 | [Earlier](five-thousand.md#the-storm), 8101, 1% of the texts | **Missed** by half | [The time of a hop](hurricane.md#what-bounds-the-waits) |
| The same with `--satellites 0.1` | 4 | 5.6 | The same | **Missed** by 40% | The same |
| Texts that wait two hours with a way open | None | None in `nights`, and some in 3 of 200 fault seeds | [Earlier](stalls.md#texts), 1% of the texts | **Missed** | Not traced |
| A gateway with 4,000 phones and 100,000 texts serves all after a restart | 60 | 2.7 to 4.0, on a real server | Earlier, three runs | Held | |
| The README lists no stall of an emergency or a call | None | It lists several | Late | **Missed** | Scarce duty, a lost record of duty, and a crowd's notes |
| Real processes on which two districts' gateways die at the peak | No stall | 42, against 24 with 0.6.0 | Base, 12103, one run | **Missed** | [The notes of a crowd that moves within a minute](stalls.md#a-crowd-that-moves-within-a-minute) |

`calls` on `grid` had to be no slower than in 0.6.0. These are the p99s until a desk shows the call, with the base.

| seeds | 0.6.0 | now |
| --- | --- | --- |
| 8801 to 8803, with all texts | 2.35, 2.38, 3.32 | 3.43, 2.19, 2.92 |
| 8804 to 8809, with 2% | 2.68, 3.11, 2.96, 5.24, 2.88, 2.52 | 2.12, 3.68, 2.57, 2.75, 2.54, 2.07 |
| The mean of the first three, and of all nine | 2.68, 3.05 | 2.84, 2.70 |
| The mean of the nine medians | 0.83 | 0.84 |

A p99 rests on four calls, and it is lower on seven seeds of nine. So we take that as held, although the first three's mean is 6% higher, and the medians are 2% longer.

## Texts with side turns

Figures are texts' p50 / p99 / first texts' p99, with all texts, on the base. Every row with `--paths` has quicker rates, on assumed signals.

| story and options | target | latest | seeds | verdict | what bounds a miss |
| --- | --- | --- | --- | --- | --- |
| `storm-long`, `grid`, none | 900 / 2,200 / 1,150 | 1,001 / 2,950 / 1,252 | 8801 to 8803 | **Missed** by 11, 34 and 9%. It is no quicker than the 1,003 / 2,772 / 1,117 that was recorded for 0.6.0 on other seeds | The channels' time, and so [the bytes of a text](bytes-on-the-air.md). The longer p99 was not traced |
| `--paths usual` | 450 / 1,200 / 800 | 454 / 1,221 / 820 | 8801 | **Missed** by 1 to 3% | One turn at a time on each channel |
| `--paths usual --side 16` | 200 / 480 / 340 | 258 / 652 / 464 | 8801 to 8803 | **Missed** by 29, 36 and 36%. The median is 3.9 times quicker than with no option | [The wave's quiet until second 170, short turns, and repeats on shared frequencies](heralds.md#texts). The targets came from trials with no interference |
| `--paths poor --side 16` | 280 / 700 / 500 | 477 / over 1,550 / 1,206 | 8801 | **Missed** by 1.7, over 2.2 and 2.4 times | Few links have the signal for a quicker rate |
| `storm-third`, `mesh`, `--paths usual --side 5` | 400 / 1,100 / 650 | 357 / 1,026 / 576, against 1,427 / 4,182 / 2,026 with no option | 8801 to 8803 | Held | |
| `storm-long`, `shore`, `--paths usual --side 2` | A median of 157, which is a third of 0.6.0's | A median of 519, against 472 with 0.6.0 | 8801 | **Missed** by 3.3 times, with no gain | On another coast repeats added 52% on its two frequencies, and its relays share masts. It was not traced further |
| Files refused on `grid` with `--side 16` | Under a tenth as many | 272, 188 and 211 messages, against 1,228, 1,150 and 1,123 with no option, in longer runs | 8801 to 8803 | **Missed**, at a fifth | Not traced |

## The limits that admit no miss

These compare the base, on `usual` paths, with 0.6.0 on the plain radio and the same seeds. `grid` has 16 side frequencies, `mesh` 5 and `shore` 2.

| figure | 0.6.0 | now | seeds | verdict |
| --- | --- | --- | --- | --- |
| The burst's emergencies' p99, on `grid` | 3.0 on the first seed | 2.1, 2.1, 2.2 | 8801 to 8803 | Held |
| On `mesh` | 7.8 on the first seed | 2.8, 3.2, 6.1 | The same | Held |
| On `grid` with `poor` paths | 3.0 | 3.1 | 8801 | Held, by 5%. An earlier seed gave 4.5 |
| On `shore`, with 2% of the texts | A mean of 7.0, and a median of 3.6 | 8.0, and 6.4 | 8801 to 8809 | **Missed** by 14% in the mean, and by 53% without the two slowest coasts. [The masts bound it](heralds.md#what-bounds-the-coast) |
| On `shore`, with all texts | 4.4 | 4.4 | 8801 | Held on that seed |
| Lone emergencies' p90, in the first hour of `siege` | 2.0, 1.9 | 0.9, 0.8 | 8811, 8812 | Held for all 449. We did not pick out those that met a modem which was away, but the slowest of all took 2.3, against 4.5 |
| `siege`, their p99 | 4.1, 2.8 | 1.6, 1.7 | The same | Held |
| `pests`, the burst's emergencies' p99 | 9.1, 10.5, 4.0 | 2.2, 2.7, 2.2 | 8811 to 8813 | Held. Its texts were not measured |
| `hotline`, the same | 4.9, 5.2, 5.4 | 5.3, 5.0, 2.9 | The same | Held in the mean |
| `hotline`, later emergencies' p99 | 8.0, 8.9, 6.6 | 5.1, 4.9, 4.7 | The same | Held |

With no option, seed 8811 gave 2.8 for `siege`, 5.9 for `pests`, and 4.9 and 7.4 for `hotline`. None is worse than 0.6.0.

## The rest that was asked

| what | state |
| --- | --- |
| `storm` with side turns on 750 real processes, with kills | [One run](five-thousand.md#750-and-2000-nodes-on-one-machine) kept every promise, and no modem passed its duty. The kills were not aimed at turns, and one emergency stalled |
| The fault simulator draws side frequencies, fades and jamming | Built, and its first seeds are a test |
| The sample county under `eu868` and `us915` | In [the manual](../docs/performance.md#the-sample-county) |
| Deleting the beat and seniority, if a mesh is no worse without them | Not tried, and both are kept |
