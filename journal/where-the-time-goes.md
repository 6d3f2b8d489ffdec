# Where the time goes

**The storm waits for the air.** While texts cross the radios, the channels are 73% busy and a gateway computes for about 2% of the time. The texts' p99 is 2.1 times the limit of this design, and that limit is itself 22 minutes. So the gain must come from more air, as by side frequencies and quicker rates, and not from processors or the tail.

## The question, and the method

Does the storm wait for processors, disks or the air, in which phase, and which nodes are last? That needs 750 processes on 32 cores that do nothing else, so it was played on one borrowed virtual machine of that size, an AMD EPYC with 62 GiB.

The program is 0.6.0, with `--modem sx1262` and no real-time priority. The stories are the reference `storm` and `storm-long` on `grid`, seed 13001, with 750 nodes and 40,000 residents. The size of a hurricane, 5,000 nodes, was not played.

    python3 -m checks.timing.sample harbor storm out --modem sx1262   # or harbor sim, which has no processes to sample
    python3 -m checks.timing storm out

The burst lasts for 120 s from the cut. A node has *finished* a phase when all that its residents sent in the burst has passed it, so no phase can end much before 120 s. Nodes' times run from the cut, and a message's wait from its send. All are in seconds.

## The table for 0.6.0

| phase | messages | half of the nodes | 90% | the last | wait, p50 | p99 | limit for the p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **The fiber stays cut, in the simulator** | | | | | | | |
| Saved | 238,977 | 115 | 120 | 120 | 0.015 | 0.042 | About 0.02 |
| Shown, with no radio | 124,672 | 120 | 120 | 120 | 0.006 | 0.033 | About 0.01 |
| Emergencies shown, by radio | 761 | 102 | 118 | 124 | 0.81 | 3.7 | 0.3 a hop |
| Texts shown, by radio | 113,266 | 1,474 | 3,058 | 3,456 | 1,032 | 2,845 | 1,324, and 275 for the p50 |
| Their receipts | 113,266 | 4,845 | 5,589 | 5,966 | 4,086 | 5,424 | Not worked out |
| **The fiber returns after 300 s, on 750 processes** | | | | | | | |
| Saved | 238,909 | 115 | 120 | 120 | 0.017 | 0.41 | About 0.02 |
| Shown, with no radio | 124,672 | 120 | 120 | 120 | 0.010 | 0.59 | About 0.01 |
| Emergencies shown, by radio | 761 | 101 | 118 | 123 | 1.05 | 25.6 | 0.3 a hop |
| Texts shown, by radio | 113,266 | 511 | 580 | 616 | 248 | 472 | About 300 |
| Their receipts | 113,266 | 607 | 670 | 759 | 252 | 605 | About 300 |

The limits were counted like this.

- A saved text takes a sync of 5 ms, and a round trip to the mirror with its sync. One that needs no radio takes at most two Wi-Fi hops of 5 ms.
- An emergency of 100 B holds a channel for 40 ms and 800 bits at 3 kbit/s on each hop, and needs no turn.
- The texts' limit solves the flow problem over the channels, with trains, perfect routes and order, and no collisions or answers. Without trains it is 1,433 s.
- When the fiber returns, the earliest texts have waited for 300 s, and the radios can have carried only a small part by then.

## What the machines did, until 90% had finished

Linux's own counters were read every 2 s. A process is *on disk* while one of its threads is in an uninterruptible sleep. Time awaiting a core is summed over threads. The emulator counts the air. All figures are percentages.

| 750 processes | computing | the busiest | awaiting a core | on disk | its modem sends | its channel is busy |
| --- | --- | --- | --- | --- | --- | --- |
| A gateway, in the burst | 7.1 | 12.8 | 11.5 | 11.9 | 0.9, as the mean of all modems | 31, and at most 74 |
| A radio node, in the burst | 0.26 | 0.95 | 1.0 | 0.09 | The same | The same |
| A gateway, until the texts' 90% | 2.2 | 3.5 | 3.2 | 2.9 | 1.8 | 67, from 53 to 76 |
| A radio node, until then | 0.28 | 0.46 | 0.43 | 0.02 | The same | The same |
| Simulated, with the fiber still cut | | | | | 2.0 | 73, from 52 to 83 |

For the rest of the time, about nine tenths even at a gateway, a node waits for its turn on a channel. The process with all 40,000 apps and the emulator took 3.1 cores in the burst.

Of the 34.6 MB that the long story put on the air, 45% were texts, 14% bundles' headers, 12% receipts, 9% files and 5% frames sent again. Emergencies, frames' headers and news took about 3.6% each.

## Why the last were last

- **Texts, with the fiber cut.** The tail is 398 s, or 12% of the whole. It is a few texts at each node: 1 to 7 at each of the last five. Three of those are gateways with 800 to 1,050 texts, about as many as any gateway has, and two are radio nodes. No machine was slow or faulty, so they waited for others on the busiest channels.
- **Texts, once the fiber is back.** The gateways' queues leave at once, and 90% of the texts have waited for at most 306 s. Yet half of the nodes need until 511 s, and four of the last five have only a radio. We infer that mail to or from a radio node still needs a hop on its district's channel, which stays two-thirds busy.
- **Receipts** yield to all texts, so they end 42 minutes after them.

## A wrong guess, and a run that was worse

We expected the emergencies' p99 on real processes to be about 4 s, and the sampled run gave 25.6 s. Two more runs on that machine, cut short at 185 s and with no sampler, gave 4.6 and 5.1 s. Their p99 for "Saved" was 0.11 and 0.08 s.

In the bad run, 877 of the 958 messages that needed no radio and took over 2 s were sent in the first 10 s after the cut. Two channels were then full for 16 s or more, and all 62 emergencies that took over 8 s were sent within 50 s of the cut. That run was the machine's first, and the sampler reads 8,000 threads every 2 s. We did not separate those two causes. Either way, a shortage of processor time at the moment of the cut seems to cost emergencies far more than its own length, which matters on a Pi. That is not traced.

## After the fixes to custody, mirrors and stalls

One run of the story that is cut short at 185 s, on another machine of 32 cores, kept every promise. The emergencies' p99 was 4.6 s, and that of "Saved" 0.06 s. The slowest message that needs no radio took 11.8 s, and the nodes took 1,558 s of processor time. It was not timed in turn with 0.6.0.

## After the parts learned to sleep

This is the reference `storm`, seed 12077, on 750 processes with `sx1262`, cut to its lines before second 152 and ended at 165. Each release ran once, one after the other, on 32 cores. The checker shared the machine with the first seconds of 0.6.0's run. The newer build kept every promise.

| | 0.6.0 | 2a110cd0 |
| --- | --- | --- |
| Processor time | 2,201 s | 1,482 s |
| Emergencies by radio, p99 and slowest | 4.6 and 6.7 s | 4.1 and 25.2 s |
| Messages that need no radio, the slowest | 9.1 s | 2.2 s |
| "Saved", p99 | 0.076 s | 0.038 s |

That is 0.67 times the processor time, against a target of 0.4. The slowest emergency was not traced.

## The table for 0.7.0

This is the same `storm` and seed on 750 processes with the release's code, on the plain radio, sampled in the same way on another machine of 32 cores. It is one run. The machine was idle through the burst, but from about second 515 it also ran the tests. That may have slowed the texts' tail and the receipts. The limits are those above.

| phase | messages | half of the nodes | 90% | the last | wait, p50 | p99 | limit for the p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Saved | 238,969 | 115 | 120 | 120 | 0.019 | 0.063 | About 0.02 |
| Shown, with no radio | 124,672 | 120 | 120 | 120 | 0.008 | 0.029 | About 0.01 |
| Emergencies shown, by radio | 761 | 101 | 118 | 124 | 0.91 | 4.4 | 0.3 a hop |
| Texts shown, by radio | 113,266 | 488 | 611 | 735 | 247 | 453 | About 300 |
| Their receipts | 113,266 | 677 | 822 | After the story's end | 252 | 701 | About 300 |

| in percent | computing | the busiest | awaiting a core | on disk | its channel is busy |
| --- | --- | --- | --- | --- | --- |
| A gateway, in the burst | 5.9 | 9.5 | 0.2 | 0.7 | 27, and at most 68 |
| A radio node, in the burst | 0.26 | 0.79 | 0.03 | 0.01 | The same |
| A gateway, until the texts' 90% | 2.0 | 2.9 | 6.5 | 0.3 | 64, from 45 to 71 |
| A radio node, until then | 0.30 | 0.49 | 2.7 | 0.01 | The same |

Every promise held, with no stall. When the story ended at second 900, four files were still unshown and 189 messages had no receipt.

**The storm still waits for the air.** The texts' p99 is 1.5 times its limit. Their tail is 124 s, against 36 with 0.6.0, and is 1 to 5 texts at each of the last five nodes. We did not separate the busy machine from the release as its cause. The emergencies' p99 is a second above [that of three runs with no sampler](turns.md#the-release-against-060), on another seed.

## What to do about it

1. Give texts more air. Perfect routes and order on one frequency would leave the p99 at 22 minutes.
2. Make a gateway's turn cheaper. It takes 7% of a server's core in the burst, which at the assumed tenth of that speed is 71% of a Pi's, and 128% at the busiest.
3. Make the simulator cheaper. It took 1,935 s of processor time for the long story's first 9,000 s, and kept fewer than three of 32 cores busy.

## A design across a slow link

The script `design_ignores_slow_link` designs for two towns of 6,000 whose only way, with the fiber cut, is a satellite link of 9,600 bit/s. These are release builds, with one seed each.

| build | processor time, s | texts' median as drafted, min | with the design, min |
| --- | --- | --- | --- |
| 0.6.0 | 235 | 49.4 | 49.7 |
| Before the work on the gateway and on side turns | About 260, and not timed beside the others | 56.2 | 50.3 |
| After it | 276 | 66.3 | 59.4 |

**Most of that is b4371de9,** which gives receipts every ninth turn on a link. In that draft's drill, with the fiber cut for four hours, the median of all mail between homes was 2,256 s with 0.6.0, and is 2,549 s. Without that rule it is 2,324 s. The rest is not traced.

The drill also showed 12 MB of handshakes beside 1.6 MB of texts, in both releases. Apps were told that the way was fast, and took late receipts for lost keys. A node now calls it slow while 20 s of texts wait for its own link.
That left 0.3 MB, and took the p99 from 14,289 to 7,768 s, but not the median. A slow link further along the way is still called fast. The design then took 226 s in a development build, where a release build of 08cc1bb2 had taken 206 s on the same machine.

In a profile of the middle build, routing took 1%. About 12% went to counting again, each minute, the machines that have each saved text, and 6% to the sweep. The script's limit therefore stays at 700 s.
