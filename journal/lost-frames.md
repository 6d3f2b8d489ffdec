# What a lost frame costs an emergency

## The problem

At 221bba6 the grid's emergencies took 3.76 s at p99, and a perfect queue would take 2.5 to 3.1 s. We traced the slowest 2% of six storms, and charged each moment of each hop to what was on the air.
They crossed 7.3 channels, which emergencies fill for 16% of the time on average and 45% at most.

| where the time went, s | before | with deputies and unread answers |
| --- | --- | --- |
| Its own frames, once each | 1.61 | 1.64 |
| Others' emergencies and their answers | 0.85 | 0.63 |
| Its sender's lost frames and earlier batches | 0.37 | 0.15 |
| Silence after a poll | 0.31 | 0.12 |
| Collisions | 0.26 | 0.17 |
| Slots | 0.26 | 0.24 |
| Receipts | 0.10 | 0.11 |
| Texts and news | 0.06 | 0.03 |
| Links, and in the second column whole hops that a deputy took | 0.02 | 0.21 |
| All | 3.83 | 3.30 |

A lost frame cost a timeout and a repeat, 0.4 s in all. A lost answer cost the same, to whoever waited behind the needless repeat.

## Options

These runs have all of `storm`'s emergencies and a twelfth of its other messages, on seeds 51 to 62. They give the same p99 as whole storms. The standard error is 0.05 to 0.1 s.
[experiments/lost-frames](../experiments/lost-frames) has the switches.

| design | mean p99, s | p90 |
| --- | --- | --- |
| 221bba6, six seeds | 3.75 | 1.83 |
| The quiet at a cut reaches the radio | 3.57 | 1.82 |
| That, and an oracle: no data frame is lost | 3.03 | 1.56 |
| That quiet, and an oracle: no answer is lost | 3.33 | 1.71 |
| That quiet, and two emergencies never share a frame unless a third waits | 3.72 | 1.86 |
| That quiet, and an unread answer is asked after | 3.32 | 1.72 |
| **And a deputy takes what the addressee missed (chosen)** | 3.11 | 1.57 |

| on the chosen design, 24 runs | mean p99, s | p90 |
| --- | --- | --- |
| Nothing more | 3.17 | 1.61 |
| A first round of slots for journeys that an oracle's clock expects to take over 1.7 s (12 runs) | 3.18 | 1.85 |
| A fixed slot for each set of twins, in place of the overheard rotation | 3.28 | 1.58 |
| Batches of one frame | 3.17 | 1.59 |
| Receipts wait for company until they are 15 s old, not 12 | 3.18 | 1.59 |

**Deputies.** A bridge has twins on the same two channels, and a gateway has its island. Each misses frames apart from the others. So the next twin answers in slot 2 if it has sensed no answer, and the loss costs 0.1 s.
Its modem senses an answer that it can't read, so both seldom take the batch. It needs its own tag, which makes each frame 2 bytes longer. A full tag would have cost 5 ms more a hop. [security.md](../docs/reference/security.md) says what the short one allows.
We feared that a slow host would make its deputy take everything too. With 10 ms of jitter on every cable, four runs gave 3.9 s with deputies and 4.2 s without.

**Unread answers.** An SX1262 reports a frame that it couldn't read. If that ends just when the answer would, the batch very likely arrived. The sender keeps custody, goes on to its next batch, and polls between emergencies.

We did not build three others. A repeat that goes as soon as slot 2 is silent would save 0.14 s of each loss, but turn half of all collisions into two. A twin that only repeats the frame would save the same.
A deputy that asks the sender for its tag would need no extra bytes, and two more control frames.

## One frequency

Thinned `storm-third` on `mesh`, but with a sixth of its other messages, 16 runs, with a standard error of 1 to 1.6 s. All of the worst runs began alike: a border's queue grew in the first seconds after the cut, when lone news and frames sent without a request spoiled each other.

| design, seeds 101 to 108 | mean p99, s | worst |
| --- | --- | --- |
| Deputies and unread answers | 12.4 | 25 |
| After a cut, emergencies ask first from the start | 11.8 | 22 |
| Prompt lone news pauses four times as long | 11.1 | 22 |
| **Both, with the pause only in a wave (chosen)** | 10.8 | 17 |
| Both, with a pause 15 times as long | 11.2 | 21 |
| Both, and batches of four frames | 10.7 | 16 |
| Neither, and prompt news waits for a lull | 13.1 | 24 |
| Neither, and batches of one frame | 13.1 | 26 |
| Neither, and batches of 130 bytes | 20.7 | 54 |

On seeds 81 to 88, from 9.6 s: deputies among hidden terminals gave 9.4, and unread answers 9.3. The first slot for whoever has just answered gave 9.6, a shorter back-off after three misses 10.1, and another pair of modems after three misses 13.7.

Whole storms then showed another cause. A gateway between three borders hears more than its neighbours do. Its slot came later than theirs, and each collision that it heard renewed its wait, so it made two tries in 21 s.

| whole `storm-third`, seeds 101 to 108, 16 runs | mean p99, s | worst |
| --- | --- | --- |
| The design above | 12.7 | 27 |
| The first slot for whoever has just answered | 12.4 | 25 |
| A first slot after 1 s without a try | 11.6 | 21 |
| No keeping off after noise, after 1.5 s without a try | 11.0 | 21 |
| **Both, after two frames' time (chosen)** | 10.7 | 20 |

The last also took thinned seeds 81 to 88 from 9.6 to 8.7 s, and eight coasts from 5.3 to 5.0 s.

## An RNode

Once an RNode has a receipt, that contends as an emergency does. Receipts took 30% of the air in a wave, so they now wait for a lull. Six thinned storms on the grid:

| lull, in exchanges | emergency p99, s | median receipt, s |
| --- | --- | --- |
| None | 23.9 | 22 |
| 2 (chosen) | 19.1 | 47 |
| 5 | 16.5 | 91 |

Whole seed 1 still took 43 s. A gateway's window grows with its own airtime, so its answers came late, and repeats kept its channel 95% full for most of a minute. On thinned seeds 1 to 3, six runs each:

| after a missed answer | emergency p99, s |
| --- | --- |
| Repeat | 20.4 |
| Wait longer for each next answer | 31.5 |
| Repeat two slots later for each miss | 19.8 |
| Ask, if the frame is over 0.33 s (chosen) | 17.8 |

## Whole storms

| | seeds | at | p99, s | at 221bba6 or just before |
| --- | --- | --- | --- | --- |
| `storm`, `grid` | 101 to 106 | 7b291a2 | 2.6, 3.2, 3.1, 3.7, 2.9, 2.8 | 3.76 on average |
| The same on 750 processes, on a machine at five times its cores' load | 101 | afe8fc9 | 3.5 | 3.5 to 5.0 |
| `calls`, `grid` | 101 to 106 | 7b291a2 | 2.7, 2.3, 1.9, 2.8, 2.4, 2.0 | 2.87 |
| `storm`, `shore` | 101 to 106 | 4738430 | 4.4, 3.4, 5.2, 4.3, 3.1, 3.8 | 4.5 |
| `storm-third`, `mesh` | 101 to 106 | 4738430 | 17.8, 13.4, 10.2, 5.8, 14.1, 7.3 | 15.8 |
| `storm`, `grid`, `rnode` | 1 to 3 | afe8fc9 | 16.6, 16.3, 23.0 | 20 to 36 |

The rules for one frequency and the RNode were chosen with these seeds in view. Emergencies' receipts took 21 to 25 s on five of the grids and 38 s on one, and 19 to 52 s on the coasts.

All of this leans on the chip reporting a frame that it couldn't read, and the simulator reports every one. On fresh seeds 201 to 206 at 2ffa290, that matters little:

| garbled frames reported | all | half | none |
| --- | --- | --- | --- |
| `storm`, `grid`, mean p99, s | 2.9 | 3.1 | 3.1 |
| `storm-third`, `mesh` | [See the releases](releases.md) | 9.2 | 9.5 |

## What bounds it

**The grid.** Half of a slow journey is its own frames, of which 41 ms is preamble and 46 ms our headers and tags. A byte less would be worth about 0.04 s. A quarter is waiting for other emergencies, and no order of slots has shortened that.
Half of the remaining collisions are with receipts that start within the 12 ms that sensing takes.

**One frequency.** A border's sender wins the air about once a second at best, as a quarter of its requests meet a hidden frame. That is why smaller batches do so badly.

**Receipts on a coast.** The slow ones wait in the hub town, where emergencies fill 40 to 70% of the channel and the lull never comes. On 16 coasts, letting those of 16 s go without a lull took emergencies from 4.8 to 5.3 s.
The median coast's receipts went from 68 to 41 s on eight of them, and from 27 to 29 s on the others. That still misses 30 s, so we kept the emergencies.

## Wrong guesses

- **The quiet at a cut was working.** The wrapper that lets health and alerts ride had left that call to an empty default. A lint now forbids that.
- **Priority by age had failed only because ages are whole seconds.** With an oracle's exact ages it gained nothing either. The journeys that it lets pass are mostly as long.
- **A garbled frame after a poll is always the answer.** The simulator also told a sender of the frame that it had collided with, which no chip could. Emergencies then waited up to 8 s for a question that yielded to all others. The simulator is mended, and the question is an emergency after a second.
