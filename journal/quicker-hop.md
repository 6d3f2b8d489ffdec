# Why emergencies got slower, and the search for a quicker hop

## The problem

After 0.4.0 the emergencies' p99 rose by a tenth in `storm`, and by half in `pests` and `hotline`. We suspected the [rounds](rounds.md). **That was mostly wrong, and only part of the loss is won back.**

All runs are simulated on `sx1262` and `grid`. The stories are the reference ones, without the messages that need no radio. `pests` and `storm` keep only 3% and 1% of their texts. A p99 rests on three to seven emergencies, so means say more.

## The cause

A message's [name and date](../docs/internals/log.md) made each emergency of the stories 4 to 5 bytes longer, though [not a real app's](#like-for-like). To time that alone, we offered one channel of 12 members 8,000 emergencies of 30 to 95 bytes, and a third as many receipts.

| mean and p99 of one hop in s, at so many emergencies a second | 0.6 | 1.2 | 1.9 |
| --- | --- | --- | --- |
| As it is | 0.375, 1.42 | 0.522, 1.99 | 0.896, 3.69 |
| **5 bytes shorter** | 0.359, 1.35 | 0.498, 1.96 | 0.822, 3.70 |
| Those that have missed keep to the shared slots | 0.375, 1.34 | 0.533, 2.07 | 0.918, 4.00 |
| A sender outwaits the frame that it may have hit | 0.384, 1.52 | 0.543, 2.27 | 0.924, 3.77 |
| The same, from its second miss | 0.376, 1.43 | 0.533, 2.13 | 0.910, 3.70 |
| The third and fifth rows, and receipts wait for a lull | 0.373, 1.40 | 0.541, 2.18 | 0.806, 3.42 |

So the bytes cost 4 to 9%, and more as a channel fills. In `storm` 501 the mean is 0.92 s against 0.4.0's 0.86, and the p99 3.07 against 3.14.
On a like channel with no deputies, having no rounds, more shared slots, longer or shorter lives for own slots, and batches of one frame each gained under 2% or lost.

## A flood of junk

In `pests` one channel is 80% full of junk that its origin has deferred. Deferral ordered each queue, but not the channel. And real callers at the pest's gateway shared its pool, so they waited behind all the junk, or became texts.

| `pests` 501 to 503, pooled, with waits capped at 30 s | mean | p99 |
| --- | --- | --- |
| 0.4.0 | 1.30 | 5.3 |
| Before | 1.88 | 13.9 |
| No rounds | 1.60 | 9.2 |
| A deferred emergency takes a late slot, and shares no batch with one that is due | 1.57 | 8.9 |
| A short first call has a clock of its own, and takes its bytes from the long ones' share | 1.54 | 7.3 |
| **The last two** | 1.36 | 5.4 |
| Those, with two more shared slots after a collision | 1.42 | 5.5 |

A deferred one then yielded for 8 frames' time. Five flooders outwaited that, so it is now 24. A flood of short junk still delays its own gateway's new keys.

| fresh seeds, as mean and p99 | 7401 | 7402 | 7403 |
| --- | --- | --- | --- |
| 0.4.0 | 1.15, 4.4 | 1.67, 6.6, and one not shown | 1.20, 6.5 |
| Now | 1.29, 7.1 | 2.15, 13.5 | 1.11, 5.0 |

**So on fresh seeds `pests` is still slower than it was.**

## A hotline

The desk's channel is 70% full, and 60% is emergencies and their answers. Under 1% of the frames were sent in a crowd's rounds.

| `hotline` 501 | later emergencies' mean and p99 | their receipts' median in the burst | not yet shown at 1,850 s |
| --- | --- | --- | --- |
| 0.4.0 | 2.06, 5.4 | 20 | 2,588 |
| As chosen, which is as before | 2.34, 6.7 | 21 | 2,329 |
| Receipts wait for a lull of two exchanges | 2.59, 7.5 | 186 | 3,001 |
| That, and texts keep off for three more frames | 2.22, 6.4 | 103 | 4,178 |
| Texts keep off for one more frame | 2.29, 6.5 | 16 | 3,146 |

None is worth its cost. In the second row, no sender after minute 17 had a receipt by the end, and their nodes sent 1,450 second copies. By reading, the desk is not listed in the plan, so its receipts outrun their pool and are demoted.

## A dead hub, and a replayed request

A modem that reports no garbled frames took its own misses for a jam. They now count only while it hears a rival, or from the 15th, by when its mail has another way.
In a town of 100 houses, these are the mean and longest waits in seconds until a house has given up a dead hub and reached the other.

| | `ideal` | `meshcore` | `rnode` | `kiss` |
| --- | --- | --- | --- | --- |
| With no crowds at all | 7.3, 10 | 10.5, 15 | 28, 32 | 9.9, 13 |
| Before | 10.4, 13 | 15.9, 21 | 59, 178 | 28, 51 |
| Now | 7.4, 11 | 10.5, 15 | 29, 37 | 12, 32 |

Never counting lone misses took a true crowd on `kiss` from 1,740 frames to 3,196. It now takes 1,959, in the same time.

A hub granted each replay a long turn, which silenced hidden members for over two minutes. Granting next to nothing after four unused grants took the longest wait to 28 s. Believing in a crowd only on a grant's or a poll's word took it to 7 s.

## A shelter that fills very fast

A shelter warned each keeper no faster than its modem earned the duty, and 250 homes took minutes. Duty is counted by the hour, so warnings now leave four times as fast.
With 2,000 arrivals in 150 s, that took the later emergencies' p99 from 190 s to 4.3, on seed 501. A warning now also names only two people, which was not measured by itself. With both, the fresh seed 7401 gave 3.7 s, and 3.9 at worst.

## Like for like

The runs above compare unlike things. In 0.4.0 an app added 5 to 7 bytes to an emergency once it had been restarted, and its simulator never restarted one. Today's restarts them all. [The bytes](bytes-on-the-air.md#every-byte-against-040) of a real app have hardly changed.

So we played 0.4.0 again, with a `restart_app` for every resident at second 0. Each story was written by 0.4.0 for the fresh seeds 9301 to 9306, and played once by each build with `--modem sx1262`.
They keep all emergencies, and 1%, 3% and 3% of the other messages, and end at 200, 1,500 and 1,850 s. We count the emergencies after the cut that took over 0.1 s in all three runs, but for the pests' and the last 30 seconds'. Waits are capped at 30 s.

| mean and p99 in s, of all six seeds | emergencies | 0.4.0, first run | 0.4.0, restarted | 41d5d0da, restarted |
| --- | --- | --- | --- | --- |
| `storm` | 4,223 | 0.93, 3.3 | 0.99, 3.3 | 0.99, 3.4 |
| `pests` | 1,672 | 1.19, 4.5 | 1.33, 4.8 | 1.22, 5.1 |
| `hotline` | 19,521 | 1.75, 4.8 | 1.93, 5.6 | 1.94, 5.9 |
| The worst seed's p99 in each | | 4.9, 6.0, 5.5 | 3.5, 8.1, 6.5 | 3.8, 5.7, 6.9 |

**The restart explains the whole loss in the means.** The p99 of `hotline` is still 5% longer, and was longer in four seeds and equal in two. In the other two stories the seeds go both ways.
We therefore left the envelope as it is. The one byte that packing could win is worth 1 to 2% of a hop by the first table, and every other byte holds up a promise.

## What is left

Only fewer bytes would make a hop quicker. A lone emergency's frame has 18 of the radio's own, of which 10 are tags and a nonce. Using the deputy's tag as the nonce would save 2, and was not built.
The planner's `sparse` county now passes again, at 4.7 s against a limit of 5, but with another design of 11 new links and 40 modems. Its 6.8 s was never traced, and chance could turn the verdict. [experiments/quicker-hop](../experiments/quicker-hop) has the variants.
