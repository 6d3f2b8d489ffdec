# Routes for ordinary texts: measured demand, and gathering

## The problem

In `storm-long`, ordinary texts waited 1.1 to 1.8 times what a good protocol could give. Prices follow the texts that wait at a port, and ignore those that are still upstream.
A modem that ran out spent its first hour's 360 s like this at 82f0390:

| | s |
| --- | --- |
| The burst's texts, on their shortest way and on detours | 128 and 52 |
| Framing, headers, resends, answers and requests | 68 |
| Later texts, emergencies, news and second crossings | 41 |
| Photos and receipts | 1 |
| Never spent: the reserve for emergencies, and the tenth that is kept back | 70 |

An earlier trial took `shore` seeds 19, 27 and 29 from 4,126, 4,761 and 4,485 s to 2,747, 3,244 and 3,134, with three things at once: towns with no hidden terminals, routes from a
flow solution of the true demand, and lending all of that idle duty. None did it alone, and the first two were oracles. Longer turns and smaller headers saved 0.8%.

## Routes from demand lost

Before building a way for islands to tell each other their demand, we gave every node the true demand of the burst for nothing. Each solved the flow problem by Frank-Wolfe,
and added the resulting price to the one that it measured. [The patch is kept](../experiments/routing). These are p99 waits in seconds, one run each, at d759fec and just after.

| `storm-long` | `shore` 11 | 19 | 27 | 29 | `grid` 51 |
| --- | --- | --- | --- | --- | --- |
| No forecast | 6,006 | 4,514 | 6,118 | 4,764 | 2,666 |
| No forecast, and 6 spare hops as in the rest | 6,199 | 6,090 | 6,845 | 4,793 | 2,766 |
| The higher of forecast and measured price | 6,443 | 4,329 | 5,159 | 4,370 | over 4,000 |
| The forecast plus half the measured | 5,827 | 4,110 | 4,232 | 4,409 | 3,012 |
| The same, twice as steep | 6,260 | 4,545 | 4,581 | 4,296 | over 4,000 |
| The forecast plus 0.15 of the measured | 5,977 | 5,244 | 4,535 | 4,104 | 2,622 |

No setting gained on every map, and none got a coast under the hour. The solution showed why: with the bytes that a text really takes, the trunks round the largest town of seed 29 need
1.05 times the duty that texts may use, however the texts are routed. A real forecast would be late and partial, and would cost air, so we did not build it.

## Gathering won

We had guessed that the last texts were behind trunks. On seed 27 they were mostly for radio nodes in the sender's *own* town. Its 11 gateways each kept a few texts for each of 55 nodes,
and a turn for four texts is half overhead. Now each radio node has one gateway that sends all its texts, unless another is much cheaper.

| `storm-third`, `shore` | 11 | 12 | 13 | 14 | 15 | 16 |
| --- | --- | --- | --- | --- | --- | --- |
| Each gateway sends its own | 4,505 | 4,219 | 3,839 | 5,533 | 3,784 | 4,166 |
| Gathered, unless another is 1.5 times cheaper | 4,306 | 2,068 | 3,875 | 1,600 | 3,879 | 2,164 |
| **Unless another is 3 times cheaper** | 4,276 | 2,051 | 3,766 | 1,600 | 3,754 | 2,139 |
| 1.5 times, and a head start of 150 s for each hop ahead | 4,466 | 2,086 | 3,915 | 1,621 | 3,801 | 2,251 |

## Pricing duty earlier

With the fourth power, a port's price hardly moved until half its duty was gone, and by then the texts that needed it most were still upstream. With gathering, at fc6b8af:

| `storm-third`, `shore` | 13 | 17 | 18 | 19 | 21 | 22 | 23 | 25 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5 times the fourth power, 2 spare hops | 3,833 | 3,731 | 5,231 | 1,113 | 4,084 | 5,643 | 4,450 | 1,617 |
| 8 times the square | 2,149 | 3,710 | 4,531 | 1,173 | 4,000 | 5,118 | 4,531 | |
| 20 times the square, 4 spare hops | 2,654 | 1,725 | 4,700 | 1,177 | 4,161 | 4,054 | 4,357 | 1,743 |
| 50 times the square, 6 spare hops | 3,432 | 1,949 | 5,919 | | 4,281 | 4,195 | 4,388 | |
| 40 times the cube, 4 spare hops | 2,314 | 1,841 | over 7,000 | | 4,170 | 4,134 | 4,413 | |

We took 20 times the square, and stayed at 2 spare hops: with 4, a saved fault trial on channels of 1 B/s settled too late, in 2 of 8 plays against 1.
At full size the price changes little: `shore` 27 went from 4,467 to 4,573 s, 29 from 4,433 to 4,280, and `grid` 51 from 2,938 to 2,861. On `mesh` it changes nothing,
and nor did holding texts to the border pairs (5,390, 5,479 and 5,993 s against 5,065, 5,948 and 5,976).

On seeds that we had not tuned on, neither change shows at full size, and the earlier price may be the better one there. We found this too late to check a change back.

| `storm-long` | `shore` 101 | 104 | 105 | `grid` 102 | 103 | 104 |
| --- | --- | --- | --- | --- | --- | --- |
| 82f0390 | 5,409 | 7,296 | 7,819 | 2,940 | 3,056 | 2,780 |
| Gathering, and 5 times the fourth power | 5,048 | 6,691 | 8,224 | 3,063 | 2,907 | 2,774 |
| Gathering, and 20 times the square | 7,024 | 6,485 | 8,116 | 3,262 | 2,999 | 2,781 |

With [trains](trains.md) we tried the price again, and the head start for each hop ahead. These are single runs, and two of one design can differ by 400 s on a coast.

| duty's price | head start, s | `shore` 101 | 102 | 104 | `mesh` 83 | 84 | `grid` 102: shown by 1,000 s | by 2,200 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 20 times the square | 30 | 4,440 | 4,197 | 5,368 | 5,126 | 4,651 | 19.0% | 92.6% |
| The same | 15 | 4,813 | | | 5,104 | 4,675 | | |
| 5 times the square | 30 | over 4,850 | | 5,029 | 5,360 | 5,070 | 21.5% | 95.4% |
| The same | 10 | | | | | | 32.7% | 94.9% |
| 5 times the fourth power | 30 | 4,636 | 4,152 | 5,083 | | | 21.0% | 95.5% |
| The same | 75 | | | | | | 12.1% | 93.5% |
| The same, with no spare hops | 30 | | | | | | 23.4% | 92.6% |
| **20 times the fourth power** | **15** | 4,728 | 4,157 | 5,020 | 4,482 | 4,343 | 28.4% | 94.6% |

The square sent texts on detours while there was duty to spare, which the grid and `siege` paid for. A low price let the middle of `mesh` run out. The chosen one is low at half of the duty, and high at its end.
A steeper price for time was worse on the grid (91.0% by 2,200 s), and a long head start only delays the texts that have a short way.

## Lent duty

To see what lending could give at most, a trial let texts use all but a hundredth of the lawful allowance, and a third of the emergencies' standing reserve was kept. `shore` 101 and 104 went from 4,440 and 5,368 s to 4,153 and 4,609.
Neither got under the hour. The tenth is what keeps a wiped node [within the law](duty-record.md), and no schedule can lend it early in a window, so it is not lent.

## Three coasts that miss

On fresh seeds, three of six coasts took about twice what a flow solution gives. On seed 204, a trunk with one modem at each end was given 235 KB of the burst, and it carries 85 KB an hour.
The price was not the cause. The [budget of hops](loops.md) is a large part of it, as it allows only two hops more than the first way, and the way round a coast is longer. These are from a trial build just before 2ffa290.

| `storm-long`, `shore` | 203 | 204 | 205 |
| --- | --- | --- | --- |
| As released | 7,703 | 8,348 | 8,281, at a2af68b |
| 20 times the square, and a head start of 30 s | 7,515 | 8,781 | |
| 10 spare hops | 4,488 | 6,017 | over 7,850 |

More spare hops have not been tried on the other maps, nor against the saved trials, of which one settled late with 4. So the release has 2.

## What bounds the miss

A coast's p99 is either well under an hour or a little over a whole number of hours. If the burst overflows the duty of any cut, the rest waits until the first duty comes back, which is
an hour after the first texts left, and then leaves at the pace at which it was spent. That is 4,200 s at the least. With trains, a flow solution that may use 78% of the duty still leaves 1 to 7% of the burst for the second hour on five coasts.
Those texts then pass modems whose own duty comes back only an hour after they first got the burst's, which for the last hop of a long way is 20 minutes later.

The grid is bound by time. On seed 102 its middle channels are 85 to 90% busy from 280 s until the burst has gone, and a flow solution at 85% needs about 2,000 s. To that add two minutes of quiet
for each wave of emergencies, of which the second comes at 2,400 s.
