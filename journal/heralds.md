# Masts, and emergencies at a quicker rate

## The problem

[Side turns](side-turns.md) were off by default, as the burst's emergencies had to stay within a tenth of their time on the lab's plain radio. [Honest physics](side-physics.md) missed that even with every modem at home, because a node's modems deafen each other. Real sites have that on any plan.

All runs are simulated `sx1262` on `usual` paths, with 2% of the texts and no local messages, to second 170. `grid` and `shore` play `storm-long`, with 16 and 2 side frequencies, and `mesh` plays `storm-third` with 5. Figures are the p99 of the burst's emergencies in seconds. That rests on seven of about 730, and `shore` 1102 gave from 11 to 25 s with one design, so a difference of a fifth in one row means little.

## What became of each frame

We logged every frame, and matched those of emergencies with what their addressees were doing. With every modem at home, on `shore` 1101:

| | arrived | its addressee's mast was sending | that mast began to send | ran into a frame that it hadn't sensed | same slot | plain loss |
| --- | --- | --- | --- | --- | --- | --- |
| As it was | 1,749 | 219 | 132 | 144 | 69 | 112 |
| With scans, and a mast that is shared by exchange | 1,487 | 167 | 47 | 27 | 34 | 94 |

**That cured the collisions, and the p99 only went from 24 to 23 s.** We had guessed that lost sensing was the harm. The count that mattered was each mast's time. On the plain radio, a hilltop relay of `shore` 1102 sends or receives for 143% of the burst. No order of turns fits that into one mast, and at home a tenth of that seed's emergencies had not arrived by the end. They had to take less air.

We checked the model, and left it as it was. At 20 to 40 dB between two antennas, which is our guess, a sibling is about 100 dB over a weak signal. A strong link might survive that, so the model errs on the harsh side. We added the SX1262's scan, which driver authors say finds a frame's data as well as its preamble. It misses 5% by assumption, and costs 12 ms of reception.

## Heralds

A request and a grant take 130 ms, which is most of what a quicker rate saves on one emergency. A herald is one frame of 62 ms, so an exchange at SF5 takes 135 ms in place of 330. This departs from the first design, in which emergencies stayed at home.

Each row adds to the one before. Seeds are from 1101, and the first row is the limit's base.

| change | `grid` | `shore` 1101 / 1102 / 1103 | `mesh` 1101 |
| --- | --- | --- | --- |
| The plain radio, with no masts | 3.1 | 3.6 / 8.7 / 7.2 | 8.1 |
| Masts, at home | 4.6 | 24 / over 100 / not run | |
| Heralds on the home frequency | 5.3 | 8.5 / over 100 / 8.3 | 5.1 |
| Deputies follow them, answers wait for a sibling's reception, a busy mast is asked first, and a wave's refusal lasts for seconds | 3.1 | 6.1 / 25 / 11 | 6.6 |
| Large channels herald to a side frequency, receipts wait for a lull, and each channel of an island has its own first gateway | 2.5 | 6.2 / 23 / 6.8 | 5.6 |
| The rate with the least expected time, repairs in the turn, and a shorter back-off | 2.1 | 6.7 / 16 / 7.6 | 4.6 |
| The twin with the best signal, and grants that wait for the mast | | 3.4 / 19 / 5.8 | |

The changes within a row were not measured apart.

**On the home frequency, heralds at first made the grid's tail worse.** Whoever misses one can't sense the turn. Its own herald then runs into that turn, nobody reads it, and its turn is unsensed too. On a side frequency that chain can't begin. Keeping all of `shore` on the home frequency gave a mean of 7.8 against 7.5 over eight seeds, as two frequencies are crowded.

These lost, and are in [experiments/heralds](../experiments/heralds/README.md). Both are means of eight coasts.

| idea | with | without |
| --- | --- | --- |
| While one modem begins a turn, its siblings say for how long they will be deaf | 8.0 | 7.5 |
| A receiver that has tried in vain replies at once, and its sender's mast listens for that | 7.4 | 6.4 |

A herald has only the channel's check, which an outsider can't make but can replay. So a modem stops following a neighbour's heralds after eight that bring no frame, and an emergency that bookings have kept off for 6 s goes anyway.

## The limits

| | seeds | the plain radio | now |
| --- | --- | --- | --- |
| The burst on `grid` | 4 | 3.3 | 2.3 |
| On `mesh` | 4 | 10.4 | 3.9 |
| On `shore` | 8 | 5.4 | 6.2 |
| The same without seed 1102 | 7 | 4.9 | 5.3 |
| 159 lone emergencies among the texts of the small grid, p90 | 1 | 1.4 | 0.9 |
| `pests` | 1 | 3.6 | 2.9 |
| `siege`, later emergencies | 1 | 3.2 | 2.4 |
| `hotline`, in the burst and later | 1 | 4.6 and 7.0 | 3.2 and 5.1 |
| Its slowest | 1 | 10.5 | 12.3 |

The last five rows have all their texts. Those seeds were tuned on, and these were not:

| the burst on | seeds | the plain radio | now |
| --- | --- | --- | --- |
| `grid` | 7411 to 7413 | 3.1, 3.2, 3.0 | 1.8, 2.1, 2.1 |
| `mesh` | The same | 7.5, 9.4, 6.8 | 2.6, 4.4, 2.6 |
| `shore` | The same | 5.0, 5.1, 4.6 | **10.5**, 3.6, 4.5 |
| `shore`, with all its texts | 7401 | 9.9 | **14.3** |
| `grid` with all its texts, on `poor` paths | 7401 | Not run | **4.5** |

**`shore` misses the tenth, and so in all likelihood do `poor` paths,** where few links have the signal for a quicker rate. The slow fresh seeds were not traced. On the others, what bounds it is a lone relay whose trunk is at the edge of its range, and so gains only one rate or none. Its mast is full, and about 55% of that time carries frames that arrive. Fades also take half of such a trunk's frames for seconds at a time, which the plain radio never does.

Side turns are the default all the same. The other choice for a real site is the same masts with no quicker rate. With the new rules for masts, that gives 4.8 s on `grid`, and 8.2, over 100, 24 and 5.7 s on four coasts.

A pause of 8 s for a new budget of hops, just after the fiber's cut, is behind some of the slowest on either radio.

## What bounds the coast

We played nine fresh coasts against 0.6.0, with 2% of the texts, and then took one assumption at a time out of [the lab's physics](../experiments/heralds/README.md). These are the p99s of the burst's emergencies, in seconds.

| seed | 0.6.0, on the plain radio | now, on the plain radio | `--paths usual --side 2` | that with no fades | that with no masts |
| --- | --- | --- | --- | --- | --- |
| 8801 | 3.2 | 3.6 | 7.9 | 3.4 | 2.5 |
| 8802 | 2.5 | 2.8 | 3.2 | 2.1 | 2.2 |
| 8803 | 4.5 | 3.7 | 4.2 | 4.9 | 3.1 |
| 8804 | 5.9 | 6.4 | 6.4 | 5.8 | 3.3 |
| 8805 | 3.6 | 3.7 | 9.1 | 5.9 | 3.8 |
| 8807 | 3.4 | 3.7 | 4.2 | 5.5 | 2.1 |
| 8809 | 2.5 | 2.4 | 4.3 | 2.5 | 5.0 |
| **Their mean** | **3.7** | **3.8** | **5.6** | **4.3** | **3.2** |
| 8806, a slow coast | 28.7 | 18.5 | 25.3 | Not run | Not run |
| 8808, another | 8.8 | 10.1 | 7.3 | Not run | Not run |
| The mean of all nine | 7.0 | 6.1 | 8.0 | | |

One run says little. With only the nodes' clocks changed, 8801 gave 5.1 in place of 7.9, and with all its texts it gave 4.4, as 0.6.0 did.

**The miss comes from the masts, which the limit's base doesn't have.** Without them the same protocol is 14% quicker than 0.6.0, fades and all. Fades make it worse, as without them about a third of the gap is left.

A log of every frame of 8801 to 8803 shows how. The slowest emergencies mostly lose 3 to 7 s at one trunk whose signal allows no quicker rate, or only one step.

- In 8801, one gateway sends or receives for 88 s of the 125, and 63 of those are on one such trunk. Each batch there needs a request, a grant, its frames and an answer, and the sender asked again after three grants in two seconds that it had not heard.
- A relay passes a batch on at once, and is then deaf to the next sender on its trunk. In one case that sender doubted it after 4 s, and sent the whole batch again to its twin.
- Ten of 8801's 16 slowest were sent in the first 7 s after the cut, when news of the fiber also takes the mast.

**Giving up texts' speed can't buy the tenth.** These runs have almost no texts, and ordinary requests took about 2 s of that gateway's 88. We tried no further rule, as known wrong answers were open until shortly before the release. What might close it is a route that prices a trunk's signal and its relay's mast for emergencies, or a second relay at such a site.

## Texts

Each variant played `storm-long` on `grid`, seed 1201, with 16 side frequencies and all its texts, to second 270. That is about 100 s after the wave.

| variant | texts shown |
| --- | --- |
| As it was | 24,892 |
| A link keeps a clean frequency, and leaves one that lost frames | 23,605 |
| A link that loses frames takes a slower rate, at which others are only noise | 23,246 |
| Files and receipts yield for 60 s, and to shorter turns | 23,920 |
| **A bridge chooses among twins by the signal that it measures** | 27,945 |
| That, and an eighth of the price for a request | 27,659 |
| That, and turns of 3.4 s | 28,275 |
| That, with such turns and a quarter of the price | 28,376 |

No file had gone by then, so the fourth row shows only the noise of one run. We had expected interference to be the bound, but 83% of the frames crossed. A turn carries only 6 frames of a possible 18, and in a fifth of the turns one end never hears the other. An eighth of the price gave only 14% more turns, so something besides the price holds them back, and we did not find what.

These are the fresh seed 7401, one run each, as texts' p50 / p99 / first texts' p99 in seconds. The `grid` rows are of the build that tried the variants, and the others lack its choice by signal.

| story | options | measured | target | what bounds it |
| --- | --- | --- | --- | --- |
| `storm-long`, `grid` | `--paths usual --side 16` | 263 / 644 / 490 | 200 / 480 / 340 | The wave keeps texts off until second 170. Then turns are short, repeats add 48% to the texts' bytes, and files and receipts 34% by second 760 |
| | `--paths usual` | 454, and 74% shown by second 760 | 450 / 1,200 / 800 | One turn at a time on each channel |
| | `--paths poor --side 16` | 491, and 63% shown by second 760 | 280 / 700 / 500 | Slow rates: 64% more airtime than on `usual` paths, for fewer texts |
| `storm-third`, `mesh` | `--paths usual --side 5` | 413 / 1,023 / 618 | 400 / 1,100 / 650 | |
| `storm-long`, `shore` | `--paths usual --side 2` | 38% shown by second 520 | A median of 229, which is a third of the plain radio's | Repeats add 52% on two frequencies. It was not traced further |

With `--side 16`, 262 messages were refused. The beat and seniority are still not measured without.
