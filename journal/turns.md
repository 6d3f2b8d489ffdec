# A turn costs what changed

**The release takes [a quarter less processor time](#the-release-against-060) than 0.6.0, and the target was 60% less.** Letting parts sleep and sparing the disk's threads saved 10 to 15%. What is left is spread thinly, and most of it is paid for each wake-up. So the next gain must come from fewer packets and fewer modem events.

## The problem, and how we knew

A message took about six times its roofline of 0.64 ms. We played the first 80 s of the reference `storm-third`, with 26,000 messages on 250 processes, and read each thread's counters from Linux. This is a release build from before these changes, on a machine that others kept busy.

| threads | processor time, s | wake-ups |
| --- | --- | --- |
| Gateways' loops | 77 | 590,000 |
| Gateways' syncs and writes | 26 | 675,000 |
| Radio nodes' loops | 20 | 196,000 |
| Radio nodes' modems | 15 | 324,000 |
| All | 150 | 1,958,000 |

A trace of one gateway showed a write that woke one thread and was waited for, a sync that crossed two more, a `statfs` for each letter to a mirror, and an `epoll_wait` for each yield. In the simulator, the two sides of the mirror were the dearest functions of the node, and no function of the node had over 2%.

## What changed

| change | where |
| --- | --- |
| All parts sleep through a turn that is only a carrier's. The two sides of the mirror sleep through any that has nothing for them | `core/src/naps.rs`, `node/turn.rs` |
| A letter on a link no longer moves the radio's revision, which had each station look through its queues | `routing/src/gossip` |
| A sweep for a few mailboxes sifts the packed entries by hint | `core/src/upkeep/sweep.rs` |
| Plain receipts, deposits and the clock wait up to 50 ms for another's sync | `store/src/store/lazy.rs` |
| A turn's appends and its sync reach the disk's thread in one message, and the loop yields only when it has more to do | `daemon/src/data/writer.rs`, `driver.rs` |

These are single runs of development builds, played side by side at a load of over 300 on 32 cores.

| | before | after |
| --- | --- | --- |
| The simulator, s. It has the first four changes | 49.0 | 41.7 |
| All nodes, s | 120 | 108 |
| Gateways' loops, s and wake-ups | 50, and 170,000 | 46, and 121,000 |
| Gateways' syncs and writes, s and wake-ups. Only the last two changes touch them | 8.2, and 188,000 | 6.2, and 120,000 |
| Radio nodes' loops, s. They gain mostly by the first change | 30 | 24 |
| Flash written, MB | 279 | 276 |

The changes were not timed one by one. The disk was so slow in that run that nearly every write shared a sync already, where the run above wrote 502 MB. So it says nothing of what the 50 ms saves on a quick disk.

## What bounds the rest

A release build on 250 processes took 4.2 ms for each of 27,000 messages. Gateways' loops had 44% of that, the lab's apps and links 25%, radio nodes 19%, and gateways' disks 11%. No function of the product had over 1%. Callgrind counts under a million instructions of all nodes for a message, which a warm core runs in about 0.3 ms. We infer that most of the time goes to caches that are cold after each wake-up. This machine has no counters that could show it.

So we tried fewer wake-ups. These are single runs of a development build, one after the other, on a machine at a load of 105 to 135. Each is 16 s of the burst of `storm-third --nodes 50`, with 2,068 messages.

| between turns, between syncs, and added to the mirror's respite, ms | gateways' wake-ups | gateways' loops, s | all processes, s | flash for a message, KB | "Saved", median and p99, ms |
| --- | --- | --- | --- | --- | --- |
| 0, 0, 0 | 24,400 | 6.8 | 13.6 | 11.6 | 20, 93 |
| **0, 30, 0** | 25,600 | 7.5 | 14.5 | 8.1 | 25, 94 |
| 0, 20, 30 | 25,700 | 7.2 | 14.4 | 9.2 | 22, 80 |
| 10, 20, 40 | 13,600 | 6.0 | 12.5 | 9.1 | 52, 117 |
| 20, 20, 50 | 6,600 | 5.0 | 11.5 | 8.2 | 91, 174 |

- **Spacing the syncs stayed** (`store/src/store/lazy.rs`). The store writes about 1 KB for a message, and the rest is the block that each sync writes again. A slow card spaces its own syncs, so this helps only a quick disk. Its processor time was 6% higher, which one run can't tell from noise. Emergencies, mail from the air and writes of two blocks don't wait.
- **Gathering turns lost** (`experiments/gathered-turns`). A quarter of the wake-ups saved only 15%, and made "Saved" over four times as slow. We had guessed 25 to 30%. An app that sends one text after another would wait at each step, too.
- **Our first comparison was void.** Seven runs side by side starved each other, so all gathered their inputs and showed no difference.

Three more changes were not timed by themselves. Each figure is its share of a profile from before it.

| change | share |
| --- | --- |
| A timed round of the sweep visits only the runs of 64 keys that are due (`custody/reviews.rs`). New routes still have it visit all | 29% of a node with 25,000 bundles waiting for a slow link |
| A home's sum of its residents is kept up with each change, and not worked out for each heir | With its comparisons, 45% of the first start of 5,000 nodes |
| Signals and the watchdog are polled only when they are woken | 3% of a gateway's loop, and 6% of a radio node's |

The riders, desks and whereabouts still have no naps of their own. Callgrind gives them about 4,000 instructions of a turn, and the profile under 3% of all the time.

## No part may sleep through its work

A part that looks at some state unasked can miss a change of it. Two things guard against that. A nap ends at the first turn after a second, so a missed wake-up costs that long and no mail. And with the `accounts` check, the fault simulator drives a sleeping part all the same, at the time of its last turn so that no timer fires. If that stores or says anything, or brings a deadline forward, the trial fails.

| what the check found | cure |
| --- | --- |
| We guessed that the router's epoch and its count of links cover all that a mirror asks of routes, and 4 of 24 seeds failed for the mirror's side | Any new fact wakes it, as does a ward that has begun or ceased to answer. We made both changes at once |
| A timer that is dropped one turn late | That costs one needless turn, and the check allows it |
| 28 of 2,899 fresh seeds failed. In the two that we traced, a release and an overdue answer came after their parts had had their turns | Both now ask for another turn |
| A new rule had deposits look at the store's mark unasked, and 21 of 30 seeds failed | That is now an input |

## What we ruled out

- **An index of mail by mailbox.** A million bundles already fill the memory that they are allowed, and the sieve needs none.
- **Putting off the write of a removal.** A process that is killed would then bring delivered mail back. Only the sync waits.
- **Never waiting for an append,** as an earlier trial did. A full disk would then show only at the sync. So a large append, and any on a disk that is short of room or has failed, is still waited for.
- **Letting a receipt wait that has come by radio.** Its sender holds the channel until the answer.

## The five changes, and what each gained

The plan for a cheaper gateway had five changes. Most figures here are single runs of development builds on a busy machine.

| change | was it built? | its gain by itself |
| --- | --- | --- |
| A turn costs what changed | In part. Parts sleep, but riders, desks and whereabouts have no naps of their own, and new routes still have the sweep visit all mail | Unknown. With the disk's changes, the simulator saved 15% and the nodes 10%. Spacing the syncs, alone, took flash from 11.6 to 8.1 KB. Gathered turns were built and lost |
| [A text is one exchange](door-of-a-shelter.md#one-exchange-for-a-text), with shorter traces | Yes, for homes that IP reaches. A text for the radios is still two | Unknown. With the door's changes, a flood went 1.6 times as fast, for the same processor time. A trace has 27 B in place of 90 |
| [A phone that attaches sends a digest](shelter-flood.md) | Yes | None was seen at first: a restart took 4.5 s of processor time against 4.1, with other changes. Once digests waited for the mirror's rolls, that step alone took a restart from 15.5 to 8.7 s |
| [A flood slows admission](shelter-flood.md) | Yes | Not measured apart. With the lists and the digest, 2 of 40,040 messages were first saved on one machine, in place of 14,836 |
| [A link's change doesn't search the whole map](large-routes.md#mending-a-search) | Yes. New prices still do | `front` on 2,000 nodes took 197 s of processor time in place of 246. Its three parts were not measured apart |

## The release against 0.6.0

This is the reference `storm` with the fresh seed 12106, on 750 processes with `sx1262`. Its 241,081 messages are those before second 152, and it ends at 165. The two release builds took turns on an idle AMD EPYC of 32 cores, and these are all six runs. Every promise held in each, with no stall. [experiments/large-runs](../experiments/large-runs/README.md) has the commands.

| | 0.6.0 | 0.7.0 | target |
| --- | --- | --- | --- |
| Processor time, s | 1,598, 1,648, 1,598 | 1,281, 1,196, 1,186 | 0.4 times. **It is 0.75** |
| Of that, gateways | 947, 976, 940 | 635, 590, 583 | |
| Radio nodes | 207, 216, 212 | 218, 200, 204 | |
| Apps | 152, 156, 150 | 149, 140, 137 | |
| The emulator and the rest of the lab | 277, 285, 280 | 265, 252, 248 | |
| Nodes' and apps' time for a message, ms | 5.5, 5.7, 5.5 | 4.2, 3.9, 3.9 | 1.5, **missed** |
| Flash for a message, KB | 23.9, 23.9, 24.0 | 10.3, 10.4, 10.3 | 8, **missed** |
| Emergencies by radio, p99, s | 3.1, 3.6, 3.5 | 3.5, 3.2, 3.4 | |
| Messages that need no radio, p99, s | 0.29, 0.10, 0.08 | 0.06, 0.03, 0.04 | |
| The slowest of those, s | 11.9, 9.8, 8.8 | 7.7, 3.2, 8.7 | 2, **missed** |
| "Saved", p99, ms | 46, 45, 45 | 69, 63, 67 | |
| Refused, none of them an emergency or between linked homes | 897, 885, 867 | 882, 840, 873 | |
| The largest node, MB | 32, 31, 32 | 40, 39, 39 | |

The time for a message includes the nodes' start and their idle work. So it is above the 3.9 ms that 0.6.0 was first measured at, in a burst on 250 processes. Flash is what Linux counted as written by all the processes, less the history.

- **Processor time.** Only the gateways got cheaper, by 38%. All the rest comes to 603 s, and the target is 640 s, so gateways would have to cost almost nothing. It needs cheaper radio nodes, apps and emulated links too. [On a full machine](five-thousand.md#750-and-2000-nodes-on-one-machine) we saw no gain at all.
- **Flash** is bound by the block that each sync writes again. Wider gaps between syncs would slow "Saved" further. The 30 ms are the likely cause of its 20 ms more at p99.
- **The slowest message that needs no radio** is a hundred times the p99, and we did not trace it. In an earlier run, nearly all such messages were sent [just after the cut](where-the-time-goes.md#a-wrong-guess-and-a-run-that-was-worse).
- **The largest node** grew by a quarter, which we did not trace either.
