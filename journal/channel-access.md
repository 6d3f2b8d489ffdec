# Channel access

## The problem

Up to 40 modems share a channel on which a full frame takes 0.57 s. An emergency may cross twelve such channels, each
saturated with ordinary texts, and should take about 4 s in all. A node can't sense the carrier itself. It gives its
modem a frame and a wait, and learns of others' frames when they end.

The first design (84784fc) suited one modem and one map. It had 10 ms slots, and gave each member a job from the plan: one
bridge took emergencies and another sent them. On a real modem's timings its p99 was 27 to 98 s. Once a router chose the
neighbours, the radio could no longer know from the plan who would send.

## What we chose

Ordered slots with full persistence, a rotation among the senders that a modem has overheard, and quiet after emergencies.
[docs/internals/radio.md](../docs/internals/radio.md) has the rules, and [hidden-terminals.md](hidden-terminals.md) the case where members
can't all hear each other.

## Options on an SX1262

These runs use `storm` seeds 1 to 4 with all of its emergencies and a twelfth of its other messages, which still fills every
channel. The router was still changing, so compare only within a table. A p99 is the eighth worst of 730, and moves by about
0.7 s with any change at all. The variables `T_*` of commit 6f2036e set most of these values.

| who gets which slot | emergency p99, s, seeds 1 and 3 |
| --- | --- |
| Random among 8 slots | 6.8, 11.0 |
| The 6 latest senders, least recently served first (9499343) | 5.1, 6.6 |

That list differs between members after each collision, which causes the next. A set in the order of member numbers is steadier:

| the latest senders, by number | seeds 1 to 4 |
| --- | --- |
| Those already served go in a second round of slots, so that no two views can collide | 5.2, 6.5, 5.3, 9.1 |
| Rotation, with retries in the second round. They starve when the channel is full | 4.1, 5.0, 4.6, 13.2 |

| rotation for retries too, and | seeds 1 to 4 | median urgent receipt, s |
| --- | --- | --- |
| Nothing more | 5.3, 4.9, 4.5, 9.1 | 9 |
| One slot less after an answer | 4.6, 4.9, 4.7, 11.0 | 9 |
| That, and turns of 4 s in place of 1.8 | 4.6, 4.9, 4.7, 6.0 | 9 |
| One slot less, and receipts wait 15 s for company | 4.7, 4.9, 4.9, 7.1 | 20 |
| One slot less, and receipts wait 30 s and for a gap | 4.6, 4.4, 3.8, 6.6 | 32 |

We took the shorter gap, the longer turns, and receipts that wait 12.5 s and for a gap. So a caller's "delivered" takes
about 20 s in a wave, for the sake of the calls behind it.

**What bounds it.** The tail is a queue at the desks' channels, which are 60 to 70% busy. A first contact's frame is 117 B, or
0.35 s. With its answer and slots it takes 0.5 s, and one exchange in ten is repeated. Of the slowest, most wait 2 to 5 s there,
or cross ten hops. Only fewer bytes, or routes that keep other traffic off those channels, would do much better.

## The last second on the grid

At 82f0390 over half of the slowest emergencies were sent within 20 s of the cut. Two would cut into one turn in slot 0, nobody could read them, so no quiet began, and they collided again after each
fragment. A sender that was new to a channel also waited behind the whole rotation. A turn now yields to whatever cuts in, a cut itself begins the quiet, and newcomers go first once in each round. That
took the grid from 5.6 to 4.5 s, and four coasts from 8.5 to 6.3 s. Wider slots, batches of two frames, long journeys first and holding all receipts gained nothing. If no data frame were
ever lost, the gain would be 0.4 s.

With [shorter frames](short-frames.md) it stood at about 3.5 s. [The replay](../experiments/radio-replay) then resolved 0.05 s, over 32 or 64 runs:

| variant | change in p99, s |
| --- | --- |
| A first slot for emergencies that are 2 s old, or 3 s | +0.16, 0.00 |
| Three shared slots, or one | +0.17, 0.00 |
| A sender keeps its slot for 20 s, or 6 s, in place of 10 | +0.06, +0.03 |
| A sender that hears no answer takes its turn to be over, as the others do | +0.14 |
| A repeat waits in the modem, or has a slot of its own | -0.05, +0.06 |
| After a garbled answer, ask in place of repeating | -0.06 |
| In a wave, all else starts after the slots of repeats (chosen) | -0.08 |

Priority only moves the wait: the queue at a desk's channel has a tail of 3 s by itself, and long journeys cross that channel.

A trace found one true fault. An emergency that waited to cut in had a wait of zero. When the frame ahead of it was another emergency, the modem sent it before the host had read that frame, and it
ran into the answer. The least wait is now the host's own 2 ms. We also guessed that gateways, which get work at one instant over Wi-Fi, should draw a slot even on an idle channel. That gave 3.63 against 3.48 s.

At 9929fcf, whole runs of `storm` seeds 51 to 56 gave 3.4, 3.5, 4.1, 3.9, 4.2 and 3.4 s. The mean of 3.76 s misses the aim of 3.5. The replay, which has no cut to find and no news, gives 3.4 s.

## Ordinary texts

[whose-turn.md](whose-turn.md) has the later trials.

The burst's p99 depends on its texts going before those that were sent later. The first design kept a table of what each member
had waiting. Now a request says how overdue its first text is, and the others take later slots the newer theirs are.
`storm-third`, one run each:

| variant | ordinary p99, s |
| --- | --- |
| Slots ignore due times | 2,566 |
| Three slots for each doubling of the difference | 2,252 to 2,418 |
| Eight slots | 2,413 |

| on a later router | ordinary p99, s |
| --- | --- |
| Three slots | 2,101 |
| And the reference moves only a quarter of the way toward a newer turn | 2,163 |
| Three slots, and a batch stops at much newer texts (chosen) | 2,000 |

The fullest channels then carry fragments of texts for 77 to 83% of the time, and are idle for 11 to 14%.

## An RNode

It ignores our slots, and never says when a frame has left. We first timed answers from the driver's guess at that. The guess ran
whole turns late, so the answer's time now counts from when the modem was given the poll. Emergency p99, seeds 1 to 3:

| variant | p99, s |
| --- | --- |
| The host holds emergencies until another's answer is due, and waits 2.5 s for its own | 28, 54, 31 |
| It also spreads them over five slots | 46, 42, 43 |
| It holds nothing | 31, 42, 47 |
| That, and a contact is suspect after six misses in place of three | 29, 29, 33 |
| That, and it waits 1.3 s for an answer (chosen) | 27, 17, 24 |

Turns of 14 s in place of 7, with small piles waiting longer, took `storm-long`'s ordinary p99 from 4,486 to 4,306 s. They took its
emergencies from 21 to 26 s and its second wave from 35 to 57 s, so we kept only the waiting.

At 82f0390 news was about 40% of an RNode's bytes in `storm`. All members pause after a frame of lone news, but a modem that sends bursts never hears of its own frame's end, so the sender alone did not pause.
It now does so from when it hands the frame over. Changes elsewhere, among them the router's one word for the fiber's return, had brought news to 16%, and this brought it to 9%.

## Rivals on one channel, with the ideal modem

[experiments/radio](../experiments/radio) has the code and all tables. With 16 busy senders, as goodput in B/s and
emergency p99 in seconds:

| design | an emergency a minute | the same, 20 ms of jitter | one every 5 s |
| --- | --- | --- | --- |
| ordered slots (at 5334172) | 273, 2.3 | 256, 3.4 | 161, 4.1 |
| plain CSMA | 260, 178 | 249, 192 | 209, 65 |
| adaptive CSMA, emergencies cut in | 279, 2.5 | 259, 2.7 | 180, 3.6 |
| token, emergencies cut in | 285, 3.9 | 260, 2.6 | 220, 4.3 |
| planned slots, emergencies cut in | 290, 3.5 | 266, 2.5 | 226, 4.0 |

On one saturated hop, letting emergencies cut in is nearly all that matters, and the rivals match or beat us. A token
uses over half of an idle channel, where our limit is 2%. A plan carries 29 B/s when 4 of 40 members are busy, which is the usual case.
That leaves adaptive CSMA, so we built it into the real carrier.

## Variants on the whole region, with the ideal modem

The reference `storm-long`, seeds 1 to 4, in the simulator at 4dadb0e, one run each.
[experiments/radio-variants](../experiments/radio-variants) has the patch. Two runs of one design with different simulator
seeds differ by up to 1 s in the first column (2 s on seed 4), and by up to 300 s in the second.

| variant | emergency p99, s | ordinary p99, s |
| --- | --- | --- |
| chosen | 3.3, 3.7, 4.6, 8.8 | 2,599, 2,715, 2,473, 3,173 |
| CSMA in place of ordered slots | 4.5, 5.2, 9.0, 29.6 | 2,452, 2,607, 2,472, 3,011 |
| no hush beyond one frame | 6.8, 7.0, 7.1, 56.7 | 2,417, 2,566, 2,218, 3,037 |
| emergency senders in fixed slots | 3.2, 3.4, 4.0, 7.7, but the slowest on seed 4 took 48 s against 10 | 2,574, 2,632, 2,250, 3,162 |
| no yielding to older traffic | 3.1, 3.6, 3.6, 5.4 | 3,322, 3,600, 3,673, 3,868 |

The hush halves the figure that matters most, and costs ordinary texts about 7%. On a short cut it costs more: in the village
almost no ordinary text crosses while emergencies keep coming.

CSMA was as good for ordinary texts, with 7% of its frames colliding. That should not have been possible, and showed that fixed
ranks were unfair. Taking ordinary turns in rotation too (5855b93) gave 2,426, 2,581, 2,222 and 2,932 s.

## What failed, and wrong guesses

- **News needs no pacing in the radio, as the router keeps it to a share.** Each member kept its own share, and 40 spoke at once. News was
  a quarter of all bytes, a third of all frames collided, and the p99 was 7 to 11 s. Nobody acknowledges news, so nobody backed off.
- **A request can be parked in a modem that can't give it back.** Its addressee had parked one too, and had to flush it to answer. That
  made the next one answer, and so on round the channel. An empty frame asks nothing.
- **A repeat should go as soon as the answer is late.** A LoRa modem that collides misses the other frame's preamble, and so senses a
  clear channel. One emergency ran into the same turn three times.
- **Holding urgent receipts back altogether would show what they cost.** It gained nothing, as the senders then sent second copies.
- **Strict priority among emergency senders.** The first version gave 163 s on seed 4, where one desk's channel is nearly full.
  Early slots sent one text a frame and starved the rest. Rotation, batches of three frames, and second copies behind first ones
  together gave 8 s.
- **We guessed that jitter would cost a few collisions.** With 20 ms it collapsed the region: the median emergency took 48 s.
  Late answers collided with the next sender. The sender then tried a twin, which made a second copy, and then reported the
  neighbour silent to everyone. Measuring the lag, and not doubting a neighbour that is still heard, brought the p99 to 4.5 and 6.3 s on
  seeds 1 and 2, and 7.5 s with 50 ms.
- **We blamed chance for p99s that jumped between 4 and 25 s.** A trace showed one batch sent 17 times running. Its three-bit number had
  been reused, and the receiver kept answering about the newer batch. Asking in place of resending on a packed channel, which we had
  added meanwhile, then made no difference and was removed.
