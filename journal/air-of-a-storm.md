# Where a storm's air goes, and what bounds its texts

## The problem

[First texts first](first-texts.md) had made the slowest texts slower than in 0.4.0, every target but a coast's median was missed, and no coast had been played to its end.

All figures are seconds from `harbor sim --modem sx1262` on the reference stories, one run each. They are the p50 and p99 of the burst's radio texts, and the p99 of each sender's first. But for the account of the air, the runs leave out the messages that need no radio.

## Fresh seeds

"Before" is eb3e9bd1. "After" is d10c0142 with [the one change that we kept](#a-batch-in-the-way), so it also has the other commits between those. The grid's runs ended at second 2,900.

| story | seed | before | after | targets | floors, before 130 s of quiet |
| --- | --- | --- | --- | --- | --- |
| `storm-long`, `grid` | 9601 | 1,038 / 2,689 / 1,432 | 1,024 / over 2,750 / 1,210 | 750 / 1,600 / 750 | |
| | 9602 | 1,008 / over 2,750 / 1,490 | 1,006 / over 2,750 / 1,108 | | |
| `storm-third`, `mesh` | 9601 | 1,407 / 4,493 / 1,954 | 1,383 / 4,427 / 1,906 | 800 / 1,800 / 800 | |
| | 9602 | 1,340 / 4,237 / 1,917 | 1,340 / 4,356 / 1,871 | | |
| `storm-long`, `shore` | 9601 | 511 / 4,335 / 1,324 | 511 / 4,511 / 1,294 | 650 / 2,000 / 900 | 78 / 1,135 / 349 |
| | 9602 | 747 / 6,383 / 4,059 | 766 / 6,113 / 4,063 | 650 / 4,533 / 982 | 138 / 3,487 / 491 |

**Only the first coast's median meets its target, and the grid's p99 is still worse than in 0.4.0.** There 0.4 and 1.4% of the burst were unshown at the end before, and 1.5 and 1.3% after.

The burst's emergencies were no slower on any of the six. The p99 of later ones went from 4.1, 4.1, 14.0, 14.0, 4.1 and 5.5 s to 4.8, 3.2, 20.3, 14.0, 4.8 and 7.3. We don't know whether that is chance. `pests`, `siege` and `hotline` were not played.

## The account

This is `storm-long` on `grid`, seed 501, until second 2,900.

| | 0.4.0 | 41d5d0da |
| --- | --- | --- |
| p50, p99 and first | 1,192, 2,074, 2,038 | 1,018, 2,602, 1,294 |
| Texts and their tables, MB | 14.92 | 16.94 |
| Frames' headers and tags | 0.84 | 0.89 |
| Resent fragments | 1.27 | 1.16 |
| Requests, polls and answers | 0.59 | 0.60 |
| News | 0.53 | 0.59 |
| Emergencies | 0.28 | 0.34 |
| Receipts and bulk, which yield to texts | 1.58 | 0.87 |
| Trains | 20,575 | 15,090 |
| Texts shown, each counted once for each hop of its shortest way | 397,000 | 382,000 |
| Bytes of texts and tables for each of those | 37.6 | 44.3 |
| Airtime of the busiest channel | 2,277 | 2,399 |

**The slowest texts got slower by bytes, and not by idle air.** The middle channels are about 88% busy from the end of the quiet until the burst has gone, in both builds. A text costs 18% more on each useful hop.
That takes in the longer envelope, the 5,500 trains that first texts no longer start, and any change in detours. We did not part those three. The tail then also runs into the second wave of emergencies at 2,400 s, and waits out two more minutes of quiet.

Cheapest-first also leaves the longest ways for last. Later texts of ten hops take 2,252 s at the median, and those of two 1,128. The corner channels are half idle by then.

## A batch in the way

In `storm-third` on `grid` 501, first texts had a p99 of 898 s in one run and 1,513 in another, which only left out the local messages. A trace of the slow run's frames showed one bridge that sent nothing to its town's gateways from second 229 to 1,503, though it held some 300 first texts for them.

It had had no first texts for a moment, so it had begun a batch of later texts, due at 1,253. Nothing for a neighbour passes a batch that has begun, and the batch bid for the air with its own due time. So once its turn was cut short, all that came behind it yielded for 20 minutes.
A batch of texts now bids with the due time of its queue, if that is earlier. Batches of emergencies already did.

| seed 501 | before | after |
| --- | --- | --- |
| That run | 849 / 1,814 / 1,513 | 813 / 1,816 / 900 |
| `storm-third`, `shore` | 522 / 4,642 / 1,348 | 514 / 4,486 / 873 |
| `storm-third`, `mesh` | 1,256 / 3,814 / 1,727 | 1,258 / 3,823 / 1,647 |

These builds also differ by other commits. `a_begun_batch_of_newer_texts_holds_up_no_older_ones` shows the stall by itself.

## Orders that lost

Each has that change too. [The patch is kept](../experiments/routing/README.md).

| `storm-long`, `grid` 501 | p50 | p99 | first |
| --- | --- | --- | --- |
| **The order as it is:** 2 s for each byte and hop up to 512 s, and a head start of 15 s a hop | 1,017 | 2,503 | 1,122 |
| First texts that are written after the rush count as later ones | 983 | 2,573 | 1,149 |
| Long ways early: 3 s for each byte on at most two hops, up to 320 s, and 35 s a hop | 1,131 | 2,499 | 1,040 |
| A sharper price: 6 s, up to 384 s. Stopped early | 1,078 | | |
| That, and a channel counts as full at 1,500 s of work in place of 1,000. Stopped early | 1,083 | | |
| The sharper price, no late firsts, 30 s a hop, rounds that span 180 s, and a fifth of the wait for company | 1,090 | 2,469 | 1,143 |

We had guessed that late first texts made the tail, as they pass the burst's later ones. Holding them back gains 3% at the median and nothing at the tail, and would cost those senders their turn.
We had also guessed that a sharper price would lower the median, and it raised it. No order moved the p99 by over 3%.

On coasts we held texts that are not yet due to half of a modem's duty, to leave the rest for first texts from afar. `storm-third` on `shore` 501 went from 514 / 4,486 / 873 to 502 / 4,352 / 901, and the median of texts from after the burst from 520 to 632 s.
But first texts don't wait for duty on that coast. The rule was not tried on 9602, where they do.

## What bounds each miss

- **The grid is bound by bytes.** The burst needs 326,000 hops of a text, which at 44.3 B is 481 kB for each of 30 channels. A busy one carries about 250 B/s of texts. So perfectly even routes would need 1,900 s after the quiet, and no order or route reaches 1,600. Even routes would need 35 B, which is under 0.4.0's.
  First texts are 88,000 of those hops and share no tag, so they need over 500 s after the quiet if they are spread evenly and nothing else is sent. The median text comes after all of them and as many again.
- **`mesh` is bound by access,** as [before](first-texts.md#what-bounds-the-misses). It sends fewer bytes of texts in 4,800 s than the same sites with their own channels do in 2,300.
- **A coast is bound by its trunks' duty, and by its city's channel.** On seed 502, a modem had spent at least 280 s of its 360 on 10 of 35 trunks, and the city's channel of 67 was about 85% busy throughout. On 9601 hardly any of the burst arrives from second 2,400 to 3,700, and the rest comes with the next hour's duty.
  That coast's floor fits in one hour with 33 B a text, so the extra bytes and detours probably cost a whole step. On 9602 first texts wait for that hour too.

## Not built

- A first text that joins a train gave up most of its gain [when that was tried](first-texts.md#what-we-built-on), so we did not try it again.
- Prices count all the texts that wait at a port. Prices for first texts alone might spread those better.
