# Whose texts go next on a crowded channel

## The problem

Slots give each member about as many turns. A hilltop relay with thousands of texts then gets no more turns than a house with five, and fewer if it can't
hear the answers that others count from. A study at 82f0390 took three coasts from 4,126, 4,761 and 4,485 s to 2,747, 3,244 and 3,134 with three changes together,
none of which worked alone. One was towns with no hidden terminals, which was an oracle. Longer turns and smaller headers had saved only 0.8%.

A trial (5643638) therefore gave turns by backlog. A request said that its sender had more than 14 frames waiting, and everyone with fewer stood back. It also held
texts back that were far newer than the region's oldest, and made small queues wait longer for company on a crowded channel. It gained 8% at the median.

## Options

The p99 of ordinary texts in `storm-third` on an SX1262, in seconds. [turns.patch](../experiments/radio-replay) has the switches. The router changed between the
tables, so compare only within one. A coast's figure jumps by about 1,700 s when its last texts miss the first hour's duty.

| design | one frequency, mean of seeds 81 to 84 | `shore` 12 | 13 | 14 | 16 |
| --- | --- | --- | --- | --- | --- |
| Turns by backlog | 5,470 | 5,106 | 3,239 | 5,570 | 4,288 |
| And by the region's oldest | 5,170 | 4,187 | 2,102 | 1,688 | 4,086 |
| Neither | 6,090 | 2,138 | 2,202 | 1,781 | 3,797 |
| Neither, and no longer wait for company | 6,270 | 2,262 | 2,113 | 1,866 | 2,178 |

The trial's rule about the oldest had never run: a wrapper round the backlog did not pass that question on. Without it, a steady backlog of new texts starved
a house's few old ones for an hour.

| by the region's oldest, and | one frequency, mean of seeds 83 and 86 to 90 |
| --- | --- |
| Small queues stand back for a backlog, for 20 minutes at most | 5,420 |
| Nothing more | 5,490 |

So age does what the backlog was meant to do, and we deleted that rule, a bit on the air and 130 lines. Age stayed for one commit (9a4e942). We had judged it only by the burst's texts, and the others paid:

| median wait of later texts, s | `siege`, grid | `pests`, `shore` | `hotline` | `storm-third`, one frequency | and the burst's p99 there |
| --- | --- | --- | --- | --- | --- |
| Far newer texts go as receipts do | 2,041 | 1,653 | 582 | 3,250 | 5,170 |
| They only leave 15% more of the duty (`junior.patch`) | | | 127 | 2,310 | 5,710 |
| Neither rule (chosen) | 75 | 267 | 82 | 1,990 | 5,970 |

One backlog anywhere held back new texts on every channel, most of which the old ones would never cross. On the coasts it gained the burst nothing that we could measure.
So neither rule is left, and one frequency's burst takes about 15% longer than it could.

Hidden turns of 14 s in place of 7 carried 8% more in the replay, and took about 1% off the simulator's p99. They took later emergencies' p99 from 24 to 28 s, so turns stay at 7 s.

## Yielding only to a neighbour

A trace of one frequency showed who was last: gateways in the middle of the map, which got one turn in 400 s while those on either side took turns that overlapped. Slots can't help a member that never finds the air clear.
So, after [trains](trains.md), we tried age again, but only as far as a request is heard. Traffic that is far newer than the oldest that a neighbour has lately asked to send waits until the air has been clear for a while.

| far newer by, s | remembered for, s | lull, frames | `storm-third` on `mesh` 84: burst p99 | later median | later p99 | `siege` on `mesh`: more unshown at 9,000 s |
| --- | --- | --- | --- | --- | --- | --- |
| No yielding | | | 5,845 | 1,793 | 5,493 | |
| 300 | 600 | 6 | 4,736 | 2,817 | 6,233 | 16,777 |
| 300 | 180 | 6 | 4,705 | 2,622 | 4,598 | 8,160 |
| 600 | 180 | 8 | 4,782 | 2,347 | 4,514 | 1,003 |
| 900 | 400 | 8 | 5,033 | 2,266 | 4,750 | 1,016 |
| **900** | **240** | **12** | 4,651 | 2,112 | 4,245 | 484 fewer |

Seeds 82 and 83 went from 5,509 and 6,061 s to 4,356 and 5,126. In towns, where the gateways hear everyone, the first of those settings gained the burst nothing on two coasts, and doubled the later texts' median. So it applies only where no member hears all others.

## What bounds it

On one frequency a text of 41 bytes costs 150 ms of air, where 139 would be perfect. The busiest modems spend their hour's duty by 2,600 s, and the rest waits for the next hour.

The grid's two fullest channels spend their time like this while the burst drains:

| use | share |
| --- | --- |
| Texts, sent for the first time | 76% |
| Repeats | 6% |
| Requests, polls and answers | 4% |
| The slot between a turn's frames, in which an emergency cuts in | 4% |
| Slots and timeouts between turns | 5% |
| Lone news, with its slots | 4% |

Lone routine news now waits three times as long on a busy channel. On four seeds that gave 2,090, 2,237, 1,889 and 1,786 s, against 2,068, 2,529, 1,901 and 1,825. Turns of 19 s gave nothing
more. `storm-long` needs a fifth less to reach 2,300 s on the grid, and channel access has at most a tenth left to give.

`storm` on the grid ends 570 s after the fiber returns. Its channels are full until about 650 s with texts that were on their way, and photos and receipts follow. At 9929fcf it ended with 1 to 10 messages
unshown and 126 to 623 unsettled. In the one run that we traced, nearly all of those were receipts for residents of radio nodes. We guessed that they were only waiting for company. Sending them at once on an
idle channel left 297 and 263 unsettled on two seeds, against 357 and 163, so that rule was not kept.

They were waiting for duty. Receipts and bulk leave twelve times what texts took in the last five minutes, so they stood still for five minutes after the last text, and for up to four more until that wait was reviewed.
The forecast is now also held to what the whole channel carried in the last minute. Seeds 52 to 54 then settled by 815 s, where 52 had ended with 19 unsettled. With no forecast and no wait for company, it settled at 771 s.
Seeds 101 to 106 ended with 2, 97, 0, 1, 0 and 1 unsettled, and one message unshown. On seed 102 one channel is busy to the end, with photos and receipts. Nearly four times as many photos are now accepted as at 221bba6. We did not trace the other three.
In `storm-third` on the grid and two coasts, the texts' p99 went from 1,813, 1,783 and 1,938 s to 1,789, 1,712 and 2,029 s.
