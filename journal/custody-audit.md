# Checking custody itself

## The problem

Twelve of 100,000 fault seeds failed, and were taken for lateness. One was a loss. A bundle came back to its origin, which merged it
with its spare copy in memory only, acknowledged it and crashed. The disk still said "spare", and a restored sender no longer claimed it.
In any other seed the sender's repair hides such a lapse, so a history can't show how common it is.

## The check

| option | verdict |
| --- | --- |
| Look at the acknowledging node's disk at each acknowledgement | Not built. The bundle may rightly have moved on by then, and it misses two nodes that both let go later |
| After every turn, each saved bundle must be unflagged under one key both in what some disk has synced and in what it has written | Chosen. It needs no hook in the node, and a profile of 100 seeds doesn't show it among the costs |

Its first alarms were its own. It cached a disk's contents by the count of synced bytes, which compaction can leave equal, and
then by sizes, which a torn write leaves equal. Since those two were mended it has raised none.

## The merge

Reading every way in which a node lets go gave three faults of the one kind.

| fault | fix |
| --- | --- |
| A merge changed only memory | It rewrites the record if that is a spare, or has another course or standing |
| A keeper dropped a copy because another was "ahead", though that one might be a spare, or already acknowledged by the node that had just sent this one back | It is an ordinary merge |
| A copy's removal could outlast the records that stood for it, as a power loss tears writes in any order | It is let go once they are durable |

Voiding the handover at every merge then stranded seed 6020994. A photo of 65 kB needed four calls of a window, a repair caught up with
it every 15 minutes, and its age kept it ahead of two other photos until they expired. Now no first copy ever travels as a repair, so a
repair can't be the node's own first copy come back, and voids nothing.

## What the seeds showed

| seeds | cause | fix |
| --- | --- | --- |
| 6066305 | The merge, above | |
| 6020994 | Also, mail for one who had left went to the keeper and back in every term. Repairs had no share of a link, and a window counted as always open | The mail stays, and the shelter asks the keeper with a note. Alone, that and the share did not cure the seed |
| 81028226 | A store of 32 KiB was 73% full of waiting mail, and a photo of 12% could never use the reserve of 7% | A bundle that leaves at once may overshoot it |
| 7301237 | A text was larger than a share of a 64 KiB store, and its sender had a few bytes waiting there for one who had left | One sealed message may overshoot the share |
| 81009844 | A store was full of copies that awaited receipts, and had no room for one | The receipt is shown to the app without custody |
| 6095107, 7020941 | A text's repair waited for a photo's debt in the same bucket | Long texts have their own |
| 3033701, 6028047 | An urgent repair was charged its 27 sealed bytes, and cost several times that | Each is charged 96 B more. In 3033701 repairs fell from 14.6 to 3.9 kB of the air, and the end from 38 to 31 h |
| 6022819, 6099693, 81027384 | Gaps were given up at a restore | See below |
| 7012259, 7020100, 7015732, 7104124 | A restored app had forgotten an alias, or both ends had used one, and the handshake said that the message would open | The keys are derived again |
| 7205198, 7217781 | A restored app met a sender anew, and also recalled their alias as another person | An alias is matched against the known keys |
| 6022207, 6028515, 7125226 | The radio's nonce, and news that bouncing emergencies starved | In the radio and the router |

6046784, 6051804, 6055313, 6095419, 81009127 and 81016084 came to pass along with these changes and the router's. They were not traced singly.
Two of them had been only late when they were played on.

## Tests that had been eased

| test | now |
| --- | --- |
| Gaps after a restore | The checker's first rule is back: no gap is missing before its expiry. The app had given up on gaps at once, to avoid "still on its way" for a message that would come further down. Both were false, so there is a third state, superseded |
| Two modems, 800 s | Back to one sender and 800 s. Excess left at a tenth of the speed of idle air, and the last of 36 texts had not come in an hour. At half the speed it came at 963 s, and at full speed at 723 s. On `pests` (`grid`, seed 1) the texts' p99 went from 2,615 to 2,528 s, and `siege` was the same |
| `full-stores`, 900 s | That can't be met. In seed 3 one radio node is given 28 messages of 8,000 B, which is about 600 s of air against an allowance of 360. A second test leaves out only the large messages from radio nodes, and holds everything else to the first limits. A second model reviewed it, and found it as strict for the rest |
| The ignored trials | 3030740 passes. 3033701 must now lose nothing, but it still misses the 24 hours. Its modems send under 1 B/s, and the mail of both its residents goes to a keeper three hops off and back |

## An emergency at the heir

In `evacuation` on `shore`, seed 1, one reached the heir in a second and stayed 4,289 s. Its recipient came to a shelter at 2,133 s. Their
note waited 659 s for the shelter's share of the air, and then 2,270 s behind texts at one bridge.

| option | p99 of later emergencies |
| --- | --- |
| As it was | 2,803 s |
| Notes in an urgent lane | Not built. Thousands of notes would use up the emergencies' reserve at that same bridge |
| The heir sends a spare to each shelter that it knows of (chosen) | 1,003 s, which is the recipient's absence. The slowest took 1,621 s |

## A million bundles

`harbor bench hold` on a busy machine, in MiB, before the crash and while handing over:

| | filled | handing over |
| --- | --- | --- |
| Before | 64.4 to 67.4 | 75.1 to 76.2 |
| Entries packed from 28 B to 24, and at most 65,536 in one queue | 62.8 to 63.2 | 65.4 to 65.6 |
| A queue that stays within a power of two, and chains of four | 59.8 to 62.0 | 63.1 to 63.8 |

About 12 MiB of each figure is the program's own pages, so the margin shrinks as it grows. A backlog over 61,440 for one hop now joins
the queue in the order of its keys, and is in order of due time only within that many.

## The end of `storm`

On `grid`, seed 1, repairs were 986 B of 5.7 MB on the air, and no store pushed back. At 900 s, 4,225 texts and 1,993 receipts were
still queued for town channels, which drained about 1.7 texts a second each. So what is unconfirmed then is the radios' backlog.

## `storm-crashes`

On `grid`, seed 1, 504 texts are unshown at the end, where there were 7. We suspected the dearer repairs, but the run is the same without that charge.
From 730 s on, 1,378 first copies stay queued. The fullest store is that of a wiped radio node which has sent 6 s in all. The simulator
now gives such a node only the 18 s that it may lawfully use in its first hour, and those are kept for emergencies.

Twelve such nodes hold 298 of the 679 texts that are unsettled, and owe the receipts for 191 more. One has 64 texts, so sharing the 18 s would leave it little for an emergency, and still not clear them. They go when the hour is over.
