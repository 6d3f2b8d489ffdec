# When to send a message again

## The problem

Custodians get wiped and drowned, so the sender's node resends until a receipt comes. In a long cut a receipt rightly
takes hours, and nothing tells a late one from a lost one. Repair may use 5% of the air.

## Options

`harbor sim`, seed 1, on the project's 200-node scenarios. The first and last rows are in
[experiments/node](../experiments/node/README.md). "Repair" is its share of the bytes on the air, and leaves out the
receipts that needless copies earn.

| design | `storm-long`: copies | repair | airtime | ordinary p99 | `evacuation`: repair | never shown |
| --- | --- | --- | --- | --- | --- | --- |
| A doubling timer from 150 s | 228,473 | 52% | 101,521 s | 9,104 s | 29% | 0 |
| Also wait for reported calm, with an 8 KiB bucket (commit `698190e`) | 13,888 | 25% | 39,750 s | 1,733 s | 21% | 13 |
| Also wait for slow receipts to stop, and earn the budget (chosen) | 978 | 0.8% | 25,922 s | 1,806 s | 2.0% | 0 |
| No repair by radio but of emergencies | not run | | | | 0% | 45 |

The second row's 13 were a fault in the refreshing of notes, which [whereabouts.md](whereabouts.md) describes.

## Why the second design failed

It looked safe on paper, and was out by a factor of five.

- A reported backlog is airtime. At 10% duty the wait is many times that, so "four times the worst backlog" came due
  while most receipts were still queued.
- Bulk is in no reported backlog, and waits longest. One needless photo costs as much as a hundred texts.
- 8 KiB is nothing for one node. But every node began with it, and each copy makes several hops.

## The choice

The node's own receipts are the best evidence that it has. One that took an hour says that others are still on their
way, so repair waits a further quarter of that. The budget is 3% of what the node's residents sent, so the region's
total is bounded whatever its size.

Waiting for calm everywhere was too slow after the fiber's return: in the 750-node `storm-crashes`, 460 messages were
never shown, most of them from wiped gateways. Two changes brought that to 0. A node that has lost its disk sends
its apps' resubmissions at once. And a node that lacks only a few receipts heeds only the backlog on their own way.

The budget for calm radios began at 2% of a modem's duty. In the 750-node `evacuation`, one shelter was then still
resending drowned mail at 30,000 s (seed 1), so we raised it to 15%. The table's runs are from before that.

## The tails

These runs use the 750-node reference workloads. The time is when the run ended, 10 s after the last message settled.

| change | `storm-crashes`, seeds 1 and 2 | `evacuation`, seed 1 | repair in `storm-long` |
| --- | --- | --- | --- |
| Before | 992 s, 971 s | 38,838 s | not run |
| The pause after a slow receipt is capped, bulk needs less calm, and no receipt is held for a last mile (`4ccd406`) | 857 s, 910 s | 23,991 s | 0.9% |

The uncapped pause fed on itself. In `evacuation`, one shelter's last receipts came at about 24,500 s and then at
about 30,400 s, which is a quarter later. They had been slow because their messages were stuck, not queued.

Two further changes were tried and dropped:

- Ignoring the receipts of repaired messages, as TCP does for its round trips, ended `evacuation` 950 to 2,100 s sooner
  on three seeds and 340 s later on one. Both builds had a fault in the radio's turns, so we did not trust the gain.
- A pause of 120 s in place of 60 s with the fiber up saved 2 to 3% of `storm`'s needless repairs, and cost one
  `storm-crashes` run 130 s. Those builds had the same fault.

We first took the tail of `storm` for repair and held receipts. A trace of one channel showed otherwise: bridges were
sending copies that had already arrived by fiber, while radio-only residents waited for a turn.

## Fair shares of the budget

| what went wrong | change | effect |
| --- | --- | --- |
| After one photo's repair the budget was in debt for 15 h, and texts waited (fault seed 3292) | A copy takes at most 512 B, and the rest is a debt for other large ones | |
| The budget went to the lowest keys first, so mail that nobody would answer could take it all | Each earlier try needs 64 B more saved up | Ten rivals get 9 to 11 turns each |
| Bulk waited 21 h for a calm (seed 22079) | It does without after 6 h | `storm-long` has the same history |
| With the fiber up, old word of a backlog elsewhere held a lone text back for 300 s | 30 s, for a node that knows of fiber | In a test of constant faults, runs that overran its 320 s fell from 17 to 1 of 96. `storm` takes about 1% more airtime |
| Each slow receipt stopped the saving for minutes, so a wiped relay's seven texts were resent one by one | Saving heeds only the reported backlogs | In a test at 1% duty, overruns of 420 s fell from about 10 to 0 of 400. `evacuation` takes 2% more airtime |

The last two came from an independent check on real processes, whose limits we left as they were. The counts are from its scenarios in the simulator.

## Not tried

The starting design sends a small probe for each conversation. A packed text is hardly larger than a probe would
be, so we send the text. For bulk a probe would be far cheaper, and would let it be repaired much sooner.
