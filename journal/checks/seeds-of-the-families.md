# Fresh seeds after the losses were ended by family

A model played and traced these. It wrote some of the code that failed. The aim was 5,000 seeds, half of them among counties, and the run fell short of that.

## The run

A release build of `08cc1bb2` played seeds from 350000000 in batches of 100. Even batches had the default kinds, and odd ones `borders`, `takers` and `travellers` too. One seed never ended, and held up the odd batches for an hour.

| kinds | played | passed | lost a message |
| --- | --- | --- | --- |
| The default | 2,400 | 2,367 | 0 |
| With the three others | 499 | 498 | 0 |

| seed | what failed | cause | now |
| --- | --- | --- | --- |
| 350001058 | A gap was marked missing within its lifetime | A device's clock leapt four days after its gateway had told the time, and before the app was attached. That passed for sleep, so the clock stayed confirmed | A leap on an open link is doubted. The trial is saved |
| 350000328 | It never ended | The mailbox sent a spare to a shelter whose disk was failing, and the choice of a target turned it back | The spare waits. Any such disagreement now rests the bundle and fails the trial, which is saved |
| 28 seeds | A part slept through its work, which costs a second at most | See [the journal on turns](../turns.md) | Two causes are mended. Not every seed was traced, and one was of the mirror's side |
| 350003459 | A text stayed on one disk | The simulator showed the checker a paused node whenever input came for it, so it seemed to be working | It shows no paused node. The rule is as it was |
| 350002216 | The same | It passed on a later build, but failed there with 10 of 20 other dice. In the one that we traced, the text waited at its reader's home when its origin was wiped. The home still ranked its copy as a third. Those get an eighth of a mirror's store, which was 4 KiB and full | Open. `third_copies_full` plays it with three nodes, and passes if the mirror's store is twice as large. The cure is for a node to learn that an origin has lost its disk, which no bundle names today |
| 350004632 | The same | Not traced. No node was paused then | It passes on a later build, also with 20 other dice |
| 350004013 | A gap stayed pending too long | All nodes were down for seven minutes, and the clocks were wrong. The app called the gap untimed, which was true, and later overdue. A history records that label for a send, but for a gap it says only pending | A history now records the label for a gap too. As for a send, it counts only once a clock has been set wrong, and the gap must still end within a lifetime. The trial is saved |

The 17 saved trials of earlier testers pass. So do their scripts on CAP files, sheets, batteries and erased photos, and the one in which a dead gateway stranded a text.
A spare key that is older than a desk still leaves that desk out. It can't tell a flooded laptop from a stolen one, and says so.

## Texts that waited for two hours

| seed | cause | now |
| --- | --- | --- |
| 500015 | A relay died with 15 texts. Their origin had heard of a backlog of 0.09 s at a modem with no duty left, and never of its end. It believed that for over two hours, and waited a quarter as long again | After an outage, a backlog on another way explains an hour at most. We had guessed that the repairs' share of the air held them up |
| 500161 | A turn waits for half of the duty that texts may spend. One text of 5 KB leaves a little less, so one goes each hour | Open. Making do with a quarter of that passed this seed, but a relay that is short of duty then sent 619 frames for 284, and failed its test |
| 500127 | The reader had just come to the next node. Only her home knew, beyond a channel with no duty left | Open |

A text that rotted twice at a home with only a radio also waited two hours. That home now tells the air of a corrupt record, as its neighbours do of its start.

On a link of 9,600 bit/s, a mirror's copies of texts of 8 KB left receipts one place a minute, and short bulk none. Their turn is now as long as a text.
