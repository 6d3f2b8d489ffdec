# First texts first

## The problem

Every queue served texts oldest first. In a storm all of a burst is written within two minutes, so a resident's first text waited as long as a neighbour's twentieth: 1,823 s at p99 in `storm-third`, against 1,848 s for all.
First texts are a quarter of the burst, and take about 40% of its air, as none can share a [train](trains.md).

All figures are from `harbor sim --modem sx1262`, one run each, so differences under 5% are noise. They are the p50 and p99 of the burst's radio texts, and the p99 of each sender's first, in seconds.

## What we built on

Earlier trials on release 0.4.0 had shown that deferring later texts halves the first texts' p99, that cheapest-first takes 30% off the median, and that the two compete. A first text that waited for its train did much worse (1,415 s against 824).
Those trials used two oracles: one held trains until the emergencies ended, and one kept texts from after the burst behind it.

| their oracle or limit | what stands in for it |
| --- | --- |
| Holding trains through the quiet | Nothing new. First texts join the queues at once, and their backlog keeps the later ones waiting for company |
| Knowing that the burst is over | Rounds. A text never falls due before one that its origin took in an earlier round of 150 s |
| Deferrals with two steps to each doubling | Unused codes are now steps of 64 s |

## Each step

| `storm-third`, `grid` 501 | p50 | p99 | first |
| --- | --- | --- | --- |
| Oldest first | 938 | 1,848 | 1,823 |
| Later texts wait 1,024 s, and 2 s for each byte and hop | 886 | over 1,950 | 865 |
| The same at 5 s, with a longer head start for far first texts | 870 | over 1,950 | 856 |
| At 2 s, with rounds | 881 | 1,950 | 892 |
| 512 s and 4 s, with rounds | 874 | 1,935 | 865 |
| **1,024 s and 4 s, only in a rush,** and with leaner batch tables, which alone gain about 5% | 814 | 1,897 | 860 |

So the order costs the slowest texts 5 to 8%. A first text that leaves alone needs an envelope of its own, and first texts from after the burst pass the burst's later ones. The constants hardly matter.
Our first version forgot after a minute who had sent a first text, as the table of clocks was pruned. That gave 1,039, over 1,950 and 1,056.

| other maps | oldest first | with the order |
| --- | --- | --- |
| `storm-third`, `mesh` 501 | 1,589 / 4,237 / 3,974 | 1,482 / 3,917 / 1,670 |
| `storm-third`, `shore` 502 | 335 / 1,420 / 1,379 | 300 / 1,629 / 633 |
| `pests`, `grid` 501 | 1,070 / 2,181 / 2,139 | 904 / 2,262 / 1,215 |

The right column has the leaner tables too. In `pests` the p99 of texts from after the burst rose from 2,129 to 2,449 s.

## Only in a rush

We first ordered texts at all times. In the first 40 minutes of `siege` that took the p99 from 245 to 752 s, for a median of 69 in place of 77. Under a steady load the dearest texts wait until a queue is empty.
The known backlog can't tell a siege from a storm's start, but the rate for each attached app can: about 3 texts an hour against 90. With the order on only above 11, `siege` gives 232 s.

## A share that grows with the crowd

In `shelter`, 5,000 people shared the 60 B/s of one gateway's light senders, so most of their texts became excess and waited behind photos. The pool now grows with the attached apps, up to three times.
That is about what four modems may send. With the order, it took the later texts' p99 from 41,153 to 9,407 s, and no text was excess. News of moves was still slow then.

A node can't tell 5,000 people from one laptop's 5,000 keys. Connections, visitors' notes and received mail are all as free as keys are, so we count keys and rely on the cap. Keys that the node has known for a day have pools of their own.

## Longer detours

| 2 spare hops, and 8 for every text | p50 | p99 | first |
| --- | --- | --- | --- |
| `storm-long`, `shore` 502, to 2,600 s | 574, 582 | 8% unshown in both | 2,039, 1,836 |
| `storm-third`, `shore` 502 | 300, 298 | 1,629, 1,507 | 633, 642 |
| `storm-third`, `grid` 501 | 814, 822 | 1,897, 1,915 | 860, 968 |
| `storm-third`, `mesh` 501 | 1,482, 1,444 | 3,917, 4,099 | 1,670, 1,772 |

On the long coast, the first texts that were still unshown fell from 131 to 4. The other maps lost a little, so only a way that crosses a trunk of up to six modems gets the 8. That narrower rule was not measured by itself.

## A fresh seed

These have 8 spare hops for every text, and the other changes of their day to the radio.

| `storm-third` 7001 | p50 | p99 | first |
| --- | --- | --- | --- |
| `grid` | 733 | 1,809 | 807 |
| `shore` | 432 | 1,546 | 875 |

## The slowest texts

Their p99 had become 15% worse than in 0.4.0. A batch spanned 60 s of due time, which suited a burst that fell due within 120 s, and not one that is spread over 1,024 s. These runs leave out the messages that need no radio.

| `storm-third`, `grid` 501 | p50 | p99 | first |
| --- | --- | --- | --- |
| 0.4.0 | 922 | 1,705 | 1,657 |
| Before | 801 | 1,956 | 859 |
| Batches and rounds span 240 s | 817 | 1,840 | 912 |
| A fifth of the price | 821 | 1,829 | 1,122 |
| **Batches span 300 s, at half the price** | 806 | 1,799 | 912 |
| That, and rounds span 180 s | 819 | 1,808 | 909 |
| Batches span 460 s and rounds 360, at half the price | 817 | 1,900 | 957 |
| 240 and 180 s at half the price, and later texts wait 576 s | 810 | 1,793 | 897 |
| 150 and 120 s at a quarter of it, and they wait 448 s | 826 | 1,749 | 880 |

The last row is within the noise of the chosen one, and was not confirmed. The row before it gave 1,208, 3,886 and 1,826 on `mesh` 501, where 0.4.0 had 1,458, 3,887 and 3,653 in the whole story.
In the first half hour of `siege` 7401, the later texts' p99 is 127 s against 0.4.0's 154, and the later emergencies' 2.5 s against 2.6. `storm-long` was not played again, and on `shore` no build since 0.4.0 has played it to its end.

**The p99 on the grid is still 5% worse than in 0.4.0, and bytes bound it.** By second 2,300, texts and their tables had taken 4.04 MB against 3.62, for 2% more hops. Names and dates made each text longer, and first texts that leave alone cut the trains from 6,581 to 4,838.

## A first text that waits for company

We let a first text wait in a rush, and take a few bytes of later texts to the same person with it. [The patch is kept](../experiments/routing). These are `storm-third` on `grid` without local messages, one run each.

| seed | bytes that may join, and the longest wait | p50 | p90 | p99 | first |
| --- | --- | --- | --- | --- | --- |
| 9101 | None | 750 | 1,286 | 1,588 | 804 |
| | 45 B, 120 s | 729 | 1,188 | 1,446 | 940 |
| | 80 B, 60 s | 721 | 1,218 | 1,488 | 903 |
| 9102 | None | 825 | 1,498 | over 1,750 | 975 |
| | 45 B, 120 s | 773 | 1,422 | over 1,750 | 1,056 |
| | 30 B, 120 s | 753 | 1,392 | over 1,750 | 1,102 |

All texts gain 3 to 9%, and the slowest first texts lose 8 to 17%. It would also let some second texts pass others' first, which the order promises not to do. So it was not taken. `storm-long` was not played with it.

## What bounds the misses

The aim was 750 s for both the median and the first texts' p99 in `storm-long` on `grid`, 800 on `mesh`, and 650 and 900 on a coast. Only the coast's median meets it. `storm-long` on `grid` was not played, and is about a quarter slower than `storm-third`.

- **The grid is bound by time.** After 130 s of quiet, first texts need about 40% of the time that the burst does, and that is what they take. Only fewer bytes or better turns can lower it.
- **`mesh` is bound by access.** Its first texts also take about 40% of the burst's time.
- **The long coast is bound by its city's channel, and by duty.** Three quarters of the slowest first texts were for the city, and its trunks had spent 280 to 295 s of their 360.

The rest of that duty was not lent. A tenth keeps a wiped node [within the law](duty-record.md), and an earlier trial that lent the emergencies' reserve made later ones take 1,174 s, for a gain of 7%.
The tenth could be lent if the mirror kept the record of duty too, which was not built. Nor was duty held back for first texts, which had failed without fair turns.
