# Where the slowest emergencies' time goes

## The problem

Emergencies [seemed slower than in 0.4.0](quicker-hop.md). We logged every frame, followed the slowest ones hop by hop, and built ten changes to the radio and one to a node's pools. **None made them quicker in every story, so none was kept.**

All runs are simulated on `sx1262` and `grid`, at d10c0142 unless we say otherwise. `storm` and `pests` keep 2% and 3% of their texts, and end at second 190. `hotline` keeps all that need the air, and ends at second 900.
Waits are capped at 30 s, and later emergencies that the end cut off are left out. Each cell has the mean wait and the mean of six seeds' p99, in seconds. A script of ours read the histories, so the judge checked none of these runs.
Changes with no effect on the mean moved that p99 by up to a fifth in `hotline` and `pests`.

## What the traces show

These are of seed 501, a few commits earlier.

- **`storm`.** The slowest cross 6 to 9 channels at 0.21 s each, and wait 1 to 2 s more at one or two that are busy. The busiest is on the air for 62% of the burst. Only 2.5% of the emergencies' frames collide.
- **`pests`.** They wait for up to 4 s at the one channel that the junk keeps 80% full.
- **`hotline`.** Emergencies and their answers take 62% of the desk's channel, and 6% of their frames collide on the way. The gaps there are too short for a receipt's slot, so receipts fall behind. After 100 s the senders' nodes send second copies, which are three times as long as a receipt.

## Options

| seeds 501 to 506 | `storm` | `pests` | `hotline`, after the burst |
| --- | --- | --- | --- |
| As it is | 0.98, 3.2 | 1.21, 4.1 | 2.02, 5.7 |
| One that has far to go, or has waited, takes the first slot | 0.97, 3.2 | 1.30, 5.6 | |
| The same for more of them, with batches of one frame | 0.98, 3.2 | 1.27, 6.7 | |
| The rotation begins a slot sooner | 0.96, 3.2 | 1.18, 4.2 | 2.01, 6.5 |
| An unread answer counts as the sender's turn | 0.98, 3.2 | 1.22, 4.6 | 2.08, 6.8 |
| That, and [receipts keep up](#receipts-that-keep-up) | | | 1.95, 5.7 |
| Receipts wait 20 s for company, in place of 12 | 0.96, 3.2 | | |

Three more were tried only on `hotline` 501, where the mean was 1.97 s without them. Two slots for cutting into texts gave 2.03, letting no receipt cut in 1.99, and receipts that always wait for company 2.11.

We did not derive a batch's nonce from its deputy's tag, which would save 2 bytes. The same bytes would then always earn the same answer, so an old "stored" could be replayed.

## Receipts that keep up

We had guessed that the hotline's receipts only outran their pool. Paying into the pool took seed 501's second copies from 1,158 to just 1,112. With an early slot for receipts that are over 20 s old, they fell to 285.
We then built both on a later commit, and played the fresh seeds 9601 to 9606. The apps of 0.4.0 were [restarted first](quicker-hop.md#like-for-like).

| | 0.4.0 | as it is | with both |
| --- | --- | --- | --- |
| `storm` | 1.00, 3.3 | 0.98, 3.2 | 0.99, 3.3 |
| `pests` | 1.29, 4.4 | 1.24, 5.0 | 1.28, 5.0 |
| `hotline`, in the burst | 1.87, 5.4 | 1.73, 4.6 | 1.83, 5.4 |
| `hotline`, after it | 2.15, 6.3 | 2.26, 7.1 | 2.16, 6.5 |
| Its senders of the first 750 s who had no receipt by the end | 56% | 54% | 38% |
| Its second copies, in all six runs | 8,475 | 9,252 | 6,725 |

So it takes 6% from the burst's emergencies to give 5% to the later ones, and over a third of the senders still wait. We left it out.
As it is, the means are within 8% of 0.4.0's, on either side. The p99 is shorter in two rows, and 13 to 14% longer in the other two.

## The crowded channel

Offered four emergencies a second, [the channel of 189 members](rounds.md) showed 2.53 a second over all 300 s of one run, and 2.75 over the last 200. Data took 213 s, requests and grants 41 s, answers 21 s, and slots the last 25.
The aim of 2.7 leaves 73 s for all but the data. So we dropped the request for any frame that ends before the first hidden member's slot. That gave 2.50 and 2.56, and we did not trace why.

In the city, 700 emergencies are for one gateway. From second 45 to 235 of one run, its channel spent 155 s on their frames and 12 s on their requests and answers. No order of turns could win back more than a fifth of that time. A second frequency for that town was not tried.

## One frequency

In `storm-third` on `mesh` 501, from second 400 to 2,400, texts took 6,900 s of all modems' airtime. Their requests, grants and answers took 860 s, and only half of the 5,400 requests were granted. No change was tried there, so [the beat's bounds](beat.md#what-bounds-it) stand.

[experiments/quicker-hop](../experiments/quicker-hop/README.md#the-slowest-emergencies) has the variants.
